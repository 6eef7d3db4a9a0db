# CO3: a standby takes itself for a twin

**Open.**

**Found by** an outside test of the log.

**How it shows.** A standby was removed and added again while it was cut off. It then stopped, saying that another process had its name. [A seed of the simulation](three-seeds.md) ended in the same way, but we have not shown that it had this cause.

**Cause.** `Replica.hand` looks only at the end of a batch. If one batch or snapshot has both changes, the member is there with no nonce, which it takes for a twin's.

**Suggested fix, untried.** Tell a member whose incarnation is zero from a twin, and begin a new incarnation.

**Test.** `TestAStandbyThatIsAddedAgainInACutGoesOn`, in internal/replog/replica, is expected to fail.
