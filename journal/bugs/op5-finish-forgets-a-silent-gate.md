# OP5: `upgrade finish` forgets a silent gate of the old release

**Open.**

**Found by** an outside test of the operator's tools.

**How it shows.** A gate of 0.1.0 was paused for 30 s while the keepers were upgraded. The finish succeeded with no `--ignore-silent`, and the gate then answered `stale` to every call.

**Cause.** `obstaclesTo` goes by the gates in keepers' memory, and every upgrade restarts every keeper.

**Suggested fix, untried.** Also name the gates that the log has as silent, unless a keeper has heard their release.

**Test.** `TestASilentGateOfAnOlderReleaseKeepsTheFormatBack`, in internal/keeper, is expected to fail.
