# CO4: two retirements at once leave a vote stuck

**Fixed from format 10.**

**Found by** an outside test of the log.

**How it shows.** One region was dead, and two others were retired at the same moment. One command failed. The dead region could then not be retired, and when it returned, an active region lost its vote.

**Cause.** `MayDemote` counts Raft's voters, and so misses a demotion that is saved but not carried out. `changeMembers` saves the second, which cannot begin, and counts it against the dead region's.

**Fix.** A demotion says how many regions voted when it was judged safe, and the log refuses it if fewer are meant to. Its keeper then judges it again, for up to 4 s.

**Test.** `TestADemotionThatCannotBeCarriedOutLeavesNothingBehind`, in internal/replog/replica, failed before.

**Cost.** One field in a proposal. Until `upgrade finish`, retire regions one at a time.
