# UK5: with one gate silent, a restart of the others shuts buckets that were enforced in calm

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It only refuses, and came with [the fence for buckets](ua3-enforced-shadow-bucket-forgets.md), which we kept since the bug before it passed a limit.

**Found by** an outside test of that fence.

**How it shows.** Shadow buckets were enforced, and allowed calls. Then one gate was paused, and the other nine stopped together and started. Those buckets allowed nothing until it was back, and had then lost nothing. A rolling deploy did not shut them.

**Cause.** As in [UG4](ug4-restart-of-all-gates-empties-a-bucket.md), no gate remembers that the fence had opened. We tried no fix for this case.

**Test.** `TestRestartingAllButASilentGateDoesNotShutABucketWhoseFenceHadOpened` is expected to fail.
