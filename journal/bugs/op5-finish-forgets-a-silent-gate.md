# OP5: `upgrade finish` forgets a silent gate of the old release

**Fixed.**

**Found by** an outside test of the operator's tools.

**How it shows.** A gate of 0.1.0 was paused for 30 s while the keepers were upgraded. The finish succeeded with no `--ignore-silent`, and the gate then answered `stale` to every call.

**Cause.** `obstaclesTo` goes by the gates in keepers' memory, and every upgrade restarts every keeper.

**Fix.** `forgottenGates` also names each gate that the log has had as running in the last ten minutes, and that no keeper remembers.

**Test.** `TestASilentGateOfAnOlderReleaseKeepsTheFormatBack`, in internal/keeper, failed before.

**Cost.** A gate whose machine vanished in those minutes takes `--ignore-silent`, as the manual always said.
