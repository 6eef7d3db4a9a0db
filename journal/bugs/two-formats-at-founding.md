# A cluster that was founded with two releases began in two formats

**Fixed.** A reading suspected it, and real processes showed it. With a founder of the last release and two newer keepers, the newer ones began in format 8. They wrote a command of that format, and the founder stopped with its state in format 7.

**Found by** the outside readers of bea300c, by reading.

**Cause.** A keeper that copied the founder before the log had a history kept only the snapshot's position, and made an empty state of its own.

**Fix.** It now installs that snapshot like any other (`applyOne` in `replog`). The same three keepers then all ran in format 7. `TestANewClusterBeginsWithItsFoundersState` failed before.
If the founder is the newer one, older keepers refuse its snapshot and say that they need an upgrade, as they did before. No format or protocol changes.

**A second reader** founded clusters of three real keepers in five mixes with bea300c. Each took its founder's format, and no keeper stopped.
