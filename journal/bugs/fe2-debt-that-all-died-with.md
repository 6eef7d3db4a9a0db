# FE2: a raise leaves out a debt that every gate has died with

**Open.**

**Found by** reading, during the fix of [TD1](td1-fence-shuts-out-a-raise.md). Seen only in simulation.

**How it shows.** A shadow of 100 has counted 150, and is enforced. Every gate crashes 30 s later. The limit is raised to 1,000, and the window passes that.

**Cause.** Only gates know a short window's debts. One that starts over 15 s after the edit leaves it to the others to tell of them.

**What we tried.** Gates pass such debts on in their statements, so one survivor is enough. With none, the log would have to record them,
or every window that was ever tightened would have to close after such a crash. We built neither.

**Test.** `TestARaiseCountsADebtThatEveryGateHasDiedWith` is marked as a known failure.
