# LE6: gates followed a new, empty cluster

**Fixed.** All five keepers started with empty disks. After 13 s, running gates called good keys unknown, and later allowed a revoked key that was imported again.

**Found by** an outside test that followed other tests' leads.

**The cause.** A gate took any other history whose index was not below its own. One that had restarted took any at all.

**The fix.** A snapshot says whether its history was founded on empty disks. A gate that has another history, in memory or in its copy on disk, refuses that one. The field is of format 10, in which every new cluster begins, so the fix needs no `upgrade finish`.

**The test.** `TestAGateLeavesItsHistoryOnlyForOneThatAnOperatorBegan` and `TestGatesAreToldThatAClusterWasFoundedEmpty` failed first. On real processes there was no wrong answer in 90 s.

**The cost.** To begin again on purpose, an operator must delete each gate's `checkpoint`. A gate that restarts with no copy cannot know of any past, and still follows.

**What is left.** That last case is open. `TestAGateWithNoCopyDoesNotFollowKeepersThatHaveLostEverything` shows it, and is expected to fail. No node can tell it from a cluster's first start: every disk is empty, every process is new, and the configs are the same. A first start must come up by itself. To found only on an operator's word would break every documented install, and a script that gives that word at each start would give it here too. We did not build that.

**Not chosen.** A gate could ask that the new history names its version as lost. But a gate that stopped before the backup has no lost version, and any cluster names a wide range as lost after its first recovery.
