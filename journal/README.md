# The journal

These pages say why each part of Tollgate is as it is. Each opens with its decision and whether that still stands. It then gives the problem, the options with their numbers, and the wrong guesses.
A few pages only record measurements or audits, and say so.

Below its opening, a page is left as it was written, so its figures and its names for things may be old. [The docs](../docs/README.md) say what is true now, and [the glossary](../docs/glossary.md) has the words.
The exception is a section that says that it adds to the manual, which is [kept current](decisions/manual.md).
Where a page mentions a first plan or a prototype, it means work that was done before the code was written, and it says what that held.

Start with [the proof](decisions/proof.md), [the restart rule](decisions/restart.md) and [banks](decisions/banks.md).

| Folder | It holds |
|---|---|
| [Decisions](decisions/README.md) | The designs that stand, of the log, keepers, gates, quota and the lab |
| [Superseded](superseded/README.md) | Designs that were replaced |
| [Measurements](measurements/README.md) | Benchmarks and long runs, by commit |
| [Audits](audits/README.md) | Checks of the promises, and attacks on them |
| [Bugs](bugs/README.md) | Each bug, its cause and its fix |
