# W14: a lowering after the usual region's power loss left nothing

**Fixed in format 8, and undone on purpose in format 9,** because the fix let a window pass its new limit. See [lowerings hold](../superseded/lowerings-hold.md).

**Found by** someone who was not recorded.

**How it showed.** A tenant with 1,000 made 12 calls in one region, which was sent more units and then lost power with 419. The limit was then lowered to 100, and the tenant got no more calls.
The other order was [W4](w4-w9-w10-debts.md).

**Cause.** A lowering is set only against the region's opening (`Long.costOfLoss`), and not against the units that it had been sent. Those counted in full, as if they had been spent.

**Fix.** To shrink that region's loss further would make its share higher under a lower limit, and the bound needs the opposite. So when the log records the loss, it books the part beyond the region's opening
as lost by the other regions, and adds as much to what they have been sent (`Ledger.spreadLoss`). No share changes then, and a later lowering is set against each region's part by the rule that was there already.
`TestALoweringAfterAPowerLossLeavesWhatTheUsualRegionDidNotHold` failed first, and `TestNoHistoryOverspendsALossThatWasSpread` is a new adversary.
The judge read what a region had been sent from `Moved`, which now includes this booking, so it takes the booking out again (`noteSpreading`).

**Cost.** In format 8, such a loss writes a row for each region. One entry does that for at most 2,048 windows.

**If the limit is lowered while the region is down,** the log records the loss afterwards. To spread it, the log must know that the window really had the higher limit, and that the region lent none of those units after the lowering.
So a broker tells the log which limit it lends under (`Share.LentUnder`). Under a lower one it lends only the region's opening, beyond what the log knows to be spent, until it has said so again. A crash costs that opening in any case.
`TestALoweringWhileTheUsualRegionIsDownLeavesWhatThatDidNotHold` failed first. `TestWhatARegionLentAfterALoweringIsNotLentAgainAfterItsPowerLoss` and the adversary `TestNoHistoryOverspendsALossAroundALowering` hold the bound.

That costs a field in a share's row, and at a lowering one more row for each region that has been sent units. A tenant that takes more than the region's opening within that one commit gets `share_empty` until then.

**Three more cases ended at 181, when 1,000 was lowered to 500.** `TestALossJustAfterAConfirmedLoweringLeavesTheOtherRegionsPart` and the two tests after it failed first.

- The power failed just after the broker had told the log of the lowering. The loss must then count in full, since gates may have spent it under the new limit. So the broker now gives back the region's excess in that same command,
  and first pays its part of any debts. What a crash takes after that is what the region kept for the new limit.
- A surviving gate was lent units under the new limit while the loss was in doubt. No broker lends to a doubted gate, so the record of doubt now keeps the limit that the broker went by until then (`Long.doubtedUnder`), and the loss is spread under that.
  Whatever other gates have lost since still counts in full. A broker that lacks marks tells the log of a lowering only together with that record, so up to 2 s later.
- The region had a grant. Its loss is now spread beyond its opening and its grant together.

`TestNoHistoryOfDoubtsAndGrantsOverspendsALoweredLimit` is a new adversary, whose judge holds a lowering in windows with grants too. It overspends if either guard of the second case is taken out.
The cost is two fields of a record of doubt. A tenant that takes more than its region's opening gets `share_empty` for about a second after a lowering that leaves debts.

**A second reader broke the bound in two ways, which are fixed.** Each allowed more than the new limit more after a lowering.

- A broker's word that it lends under 1,000 reached the log after a lowering and a raise, of which the broker had heard only the first. It lent freely under the lower limit, and after a second lowering its loss was spread.
  A broker now goes by the highest limit that its commands on their way name (`windowState.stated`). `TestWhatALaggingBrokerLentAmidEditsIsNotLentAgainAfterItsPowerLoss` failed first.
- A region that had lost its opening, and had been sent more, lent an opening again and lost power again. The log charged it for only one. What it has lost now counts against what it may lend unheard.
  `TestARegionThatHasLostItsOpeningDoesNotLendItAgainUnheard` failed first. Such a region says `share_empty` for the one commit that it takes to tell the log.

`TestNoHistoryOfEditsAndRepeatedLossesOverspends` is a new adversary for both.

**A third reader** traced both mends through lost commands, replaced brokers and skipped versions, and played 6,000 fresh histories of that adversary. It found no overspend.

**A fourth reader** found that the second of the three later cases overspent if [a paused gate returned](w18-paused-gate.md) meanwhile, which is fixed. It then played 6,000 histories of returns amid doubts, grants and lowerings, and found no overspend.

**An earlier reader** found the changed judge as strict as before: `checkLoss` still sees the whole loss, and in each of the package's 271 bookings a region's `Moved` rose by just what `noteSpreading` takes out, so `received` is what it was without spreading.
