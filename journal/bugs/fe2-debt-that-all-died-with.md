# FE2: a raise leaves out a debt that every gate has died with

**Fixed,** from format 10.

**Found by** reading, during the fix of [TD1](td1-fence-shuts-out-a-raise.md). Seen only in simulation.

**How it shows.** A shadow of 100 has counted 150, and is enforced. Every gate crashes 30 s later. The limit is raised to 1,000, and the window passes that.

**Cause.** Only gates know a short window's debts. One that starts over 15 s after the edit leaves it to the others to tell of them.

**Fix.** Such a gate now needs the word of one that was there at the edit, or of another that has had it (`fence.vouched`). With none, and a gate missing, the fence stays closed.

**Test.** `TestARaiseCountsADebtThatEveryGateHasDiedWith`.

**Cost.** After every gate has died, a short window that had been lowered or enforced loses its reserve and any raise too, until it ends. A raise that undoes a whole lowering still opens it.
