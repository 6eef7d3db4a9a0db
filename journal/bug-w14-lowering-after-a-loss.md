# W14 is partly open: a lowering after the usual region's power loss can leave nothing

**How it showed.** A tenant with 1,000 made 12 calls in one region, which was sent more units and then lost power with 419. The limit was then lowered to 100, and the tenant got no more calls.
The other order was [W4](bug-w4-w9-w10-debts.md).

**Cause.** A lowering is set only against the region's opening (`Long.costOfLoss`), and not against the units that it had been sent. Those counted in full, as if they had been spent.

**Fix.** To shrink that region's loss further would make its share higher under a lower limit, and the bound needs the opposite. So when the log records the loss, it books the part beyond the region's opening
as lost by the other regions, and adds as much to what they have been sent (`Ledger.spreadLoss`). No share changes then, and a later lowering is set against each region's part by the rule that was there already.
`TestALoweringAfterAPowerLossLeavesWhatTheUsualRegionDidNotHold` failed first, and `TestNoHistoryOverspendsALossThatWasSpread` is a new adversary.
The judge read what a region had been sent from `Moved`, which now includes this booking, so it takes the booking out again (`noteSpreading`).

**Cost.** In format 8, such a loss writes a row for each region. One entry does that for at most 2,048 windows.

**What is open.** If the limit is lowered while the region is still down, the log records the loss afterwards, and does not spread it. `limit reopen` makes up for it, as it does if the region had a grant already.
The log would have to know that the window really had the higher limit, where it keeps only a ceiling that may be too high. It would also have to know that the region granted none of those units after the lowering,
and a broker can do that without writing any entry. `TestALoweringWhileTheUsualRegionIsDownLeavesWhatThatDidNotHold` is expected to fail.

**A second reader** found the changed judge as strict as before: `checkLoss` still sees the whole loss, and in each of the package's 271 bookings a region's `Moved` rose by just what `noteSpreading` takes out, so `received` is what it was without spreading.
