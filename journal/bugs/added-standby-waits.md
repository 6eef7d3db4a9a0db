# A standby that was added again waited seconds to catch up

**Fixed.**

**Found by** seed 96023866 of the simulation's plot `members`.

**How it showed.** A standby was removed and added among other changes of members. It could install no snapshot for three seconds, [then stopped](co3-standby-taken-for-a-twin.md), and had saved nothing 15 s after the last fault.

**Cause.** Raft installs no snapshot that does not list the keeper. Each change of its list takes two steps, and the leader rested a second after each.

**Fix.** A change that moves no vote takes its second step at once. The standby still has to be started again.

**Test.** `TestAChangeThatMovesNoVoteEndsAtOnce`, in internal/replog/replica, and that seed failed before.

**Cost.** None that we know of.
