# CO4: two retirements at once leave a vote stuck

**Open.**

**Found by** an outside test of the log.

**How it shows.** One region was dead, and two others were retired at the same moment. One command failed. The dead region could then not be retired, and when it returned, an active region lost its vote.

**Cause.** `MayDemote` counts Raft's voters, and so misses a demotion that is saved but not carried out. `changeMembers` saves the second, which cannot begin, and counts it against the dead region's.

**Suggested fix, untried.** Refuse a demotion in the log while another move of a vote is unfinished. Show unfinished moves in `status`.

**Test.** `TestADemotionThatCannotBeCarriedOutLeavesNothingBehind`, in internal/replog/replica, is expected to fail.
