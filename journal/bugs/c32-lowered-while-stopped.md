# C32: a lowering does not hold while a region's gates are stopped

**Fixed in format 9,** where [a deposit that may hold a debt is delivered at once](../superseded/pledges.md). The rest of this page is from before that.

In [the eighth audit](../audits/audit-8.md), a window of 30 s that had spent about 900 was lowered to 825 just as one region's gates stopped cleanly. Two more calls were allowed 5.2 s later. No gate was killed or cut off then.

**Found by** [the eighth audit](../audits/audit-8.md).

**What shows it.** In virtual time, 2,000 is lowered to 850 after 900 calls, and one region's gates stop. Of 200 histories, 45 allow more calls after 5 s, and the worst allows 544. With no stop, none does.
That is within [Q1](q1-lowering.md)'s bound of the new limit more, and far below the old limit.

**The cause.** A region's last gate leaves its debt in a deposit. Nobody collects that until a gate of the region starts, or another region is given the deposit after a minute.
Meanwhile the other gates spend their own parts of the new limit, which a lowering never withholds. So this is Q1 for a gate that has stopped, except that it ends.
We first thought that withheld units were released too soon. They are not: `allHaveCollected` is already false while a deposit waits or a region of the window has no gate.

**Two fixes were tried, and neither was kept.** The first went on withholding for as long as that lasts. The second had every gate withhold all its units of a lowered window while a deposit waits.
The table counts the histories, of another 200, that allowed more calls. Each stop is put off by up to 1.35 s.

| The region's gates | As it is | First fix | Second fix |
|---|---|---|---|
| stop at once after the lowering | 42, by up to 544 | 42 | 0 |
| leave the roster after it, and stop 1 s later | 6, by up to 34 | 6 | 0 |
| leave the roster after it, and stop 3 s later | 0 | 0 | 0 |
| stopped 1 s before it | 56, by up to 544 | 56 | 13, by up to 544 |

The first changes nothing. The second passes this bug's test, but leaves the last row's 13, which we did not trace. It also refuses tenants that owe nothing, since no gate knows whether a deposit holds a debt.
With 2,000 lowered to 850 just after a stop, an idle tenant was allowed no call from 5 s to 50 s later in 13 of 30 histories. As it is, it gets 566 or 567 in all 30. Both ways the window ends at 850.
And `TestALoweringAfterAFinishHoldsOnceFaultsAreOver` fails with it: a window that was lowered to 653 ended at 0.

A fix would have the log show a deposit's debts, or give the deposit to another region at a lowering. Both change the ledger, and neither was tried.
As it is, none of 200 histories allowed a call more if the tenant waited for 66 s after the stop.

`TestALoweringHoldsWhileARegionIsStopped` is expected to fail. The test beside it is its control.
