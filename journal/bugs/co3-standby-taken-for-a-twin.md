# CO3: a standby takes itself for a twin

**Fixed, from format 9.**

**Found by** an outside test of the log.

**How it shows.** A standby was removed and added again while it was cut off. It then stopped, saying that another process had its name. [A seed of the simulation](three-seeds.md) ended in the same way, but we have not shown that it had this cause.

**Cause.** `Replica.hand` looks only at the end of a batch. If one batch or snapshot has both changes, the member is there with no nonce, which it takes for a twin's.

**Fix.** A keeper whose incarnation has ended, with no other process in its place, begins a new one (`rejoin`). Callers who await its old proposals are told that the outcome is unknown (`Batch.GivesUp`). In format 8 it still stops, and now says truly that it was removed.

**What failed.** We first passed over awaited proposals without telling the driver, which seed 77100039 of the plot `members` caught. For a while the keeper then stopped if it had any. The simulation now lets only a keeper that was removed give some up.

**Test.** `TestAStandbyThatIsAddedAgainInACutGoesOn`, in internal/replog/replica, failed before.

**Cost.** In format 8 the keeper must be started again.

**The test of what is open.** `TestAStandbyThatIsAddedAgainInACutGoesOnInFormat8` is expected to fail.
