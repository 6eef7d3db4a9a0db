# C13: a slow bucket lost the units of gates that stopped during a cut

**Fixed, in format 8.**

**Found by** [the sixth audit](../audits/audit-6.md).

**How it showed.** An unused bucket of 100 that was never edited gave 40, after whole regions of gates had stopped cleanly while they were cut off.

**Cause.** A bucket's units moved only in the window of the present second. A gate that is out of touch may not open that, so it handed over nothing.
For the same reason a gate dropped the units that reached it while it had no lease, such as a deposit that was delivered as it started.

**Fix.** Such a gate deposits what it has of the last window that it may open (`Abandon` in `grant/bucket.go`). Those units pay for the seconds since then and for any edit, like any that come late.
Units that reach a gate which is out of touch are kept until it can count them, or stops (`park` in `holder/surplus.go`).

**Tests.** `TestASlowBucketKeepsItsUnitsThoughGatesStopDuringACut` shows it. `TestNoStopDuringACutOverspendsABucket` is an adversary. Of 300 histories, 2 overspend if such a deposit pays no toll,
2 if it pays for no seconds, and 9 if kept units are counted twice.

**Cost.** None in format or protocol. The deposit waits in the gate's folder until the gate starts again, and dwindles at the bucket's rate meanwhile.

**A second reader** followed a parked or abandoned lot through merges, a new epoch, a reused ID, a deletion and a clock that steps back, and found no overspend. `TestEveryRuleIsNeeded` now takes out the two rules that such a lot leaves where it was. No test had caught the loss of one, and `TestAGateThatHasAbandonedItsUnitsHandsThemOverNoMore` now does.
