# HP8: a raise during a restart was ignored

**Fixed, in every format.** A subject's rate went from 1 to 30 a second while its only gate restarted. Over 20 s later its bucket passed 27 of 300.

**Found by** an outside test of subjects and the hop.

**The cause.** Rows from the disk left the table at the lower of two rates, until the limit's next call.

**The fix.** That of [HP2](hp2-raise-backdated-in-a-cut.md). A sender's lower rate holds only if its rows are from after the last edit that the gate knows of.

**The test.** `TestTimeRefillsAtTheRateThatThenHeld` failed first. On real processes the bucket passed 300.

**The cost.** That of HP2.
