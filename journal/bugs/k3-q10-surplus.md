# K3 and Q10: a slow bucket lost units that nobody had spent

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed** for clean stops, cuts, new weights, refused calls and edits. **It is still open for a bucket whose burst is lowered while its units are on the move, or lie unevenly, and units still dwindle while their region has no gate.**

**Found by** the outside readers of bea300c (Q10). K3 was already known, and who first found it was not recorded.

A gate could carry over only its room, which follows the roster and the weights. The rest vanished, and a hand-over skipped buckets. So a rolling restart emptied every bucket.

A gate or a late message may now carry a surplus, beyond its room, if it gives up the whole bucket's refill for each second (`grant/bucket.go`). In such a second the bucket as a whole gains nothing, so what is
carried stays within the bound. For 1,000 a day that is a unit in 86 s, which is ample time to send the surplus round the gates until it finds room (`holder/surplus.go`, in format 8).
A gate that stops gives its units to a neighbour, or leaves them in the log.

`TestASlowBucketKeepsItsUnits` and `TestABucketSurvivesACleanStopOfEveryGate` show it. The bucket's adversary has two new moves, `displace` and `blackout`, and overspends without the price, the price of a late message or the rule about edits.

[BU4](bu4-deploy-drains-a-bucket.md) has since changed when a surplus is sent.

**Costs.** After each change of the roster a gate looks at every bucket that takes over 10 s to fill, and sends a message for each surplus. Most cells of the table of buckets rose, by up to 6 points. Two fell by under half a point,
and 10 a minute with a burst of 5, changing region, fell from 50.6 to 47.4. That is not noise: four seeds gave 47.0 to 48.1, and 50.4 to 51.3 with `tendSurplus` taken out. A gate sends a surplus round after 3 s with no call,
and that tenant's calls are 7.5 s apart, so units that used to wait at its gate until their loan of room ended have now left.
A deposit dwindles at the bucket's rate while it waits.

**A second reader found an overspend, which is fixed.** A gate that had not heard of a higher rate kept a surplus at the old price, while the others gained the new rate. With a burst of 500, 1 a second that was raised
to 100 allowed 708 calls at once, where the bound is 700. If an edit raises the rate and does not raise the burst by two seconds of the difference, a gate now goes by the old rate in the second in which it hears, and in the next.
So such a raise takes up to 2 s longer. Gates of format 7 do not wait, so no surplus is carried before the format is raised. `TestASurplusAndARateThatIsRaisedKeepTheBound` and `TestNoSurplusIsCarriedInFormat7` show the two,
and the adversary has the move `outrun`. The same overspend came by a second way: a gate that had been dealt units while it loaded credited those seconds at the new rate (728 calls).
A gate that learns of a bucket, or of an edit, from a snapshot in the four minutes after an edit now gains nothing for up to 2 s. If the bucket is new to it, it also starts empty.
`TestAGateThatLoadsJustAfterARateIsRaisedKeepsTheBound` shows that. Format 7 records no edits, so there it is so after every snapshot: a gate's room can pass to others when the rate rises, because
the refill is dealt in grains, and that overspends with no surplus at all. Gates of the build before this one can still do that, until they are upgraded. Both adversaries now also begin in format 7, and are raised as they go.

**A deposit that was made in the four minutes after an edit was dropped too, and that is fixed.** A gate that starts knows only the log's time of the edit, which may lag. The log now counts a bucket's edits, and a hand-over
names the count that its sender has gone by for 4 s. If the receiver has the same, there has been no edit since. `TestABucketThatIsEditedJustBeforeADeployKeepsItsUnits` shows it.

**An edit destroyed every unit that was on the move, and that is fixed.** So did an edit that a gate missed during a cut. The log now keeps a toll for each bucket (`account/toll.go`): the sum of what edits have taken from its burst,
with a few seconds' refill for the gates that hear late, and the sum of what they have taken from its rate. A surplus, a late message, a deposit and a gate that was out of touch each pay what the toll has gained since they set out.
One payment brings the whole bucket within its new burst, so the rest can be kept. `grant/bucket.go` has the argument. The old rule remains for edits from format 7, and once a toll is full.
`TestASlowBucketKeepsItsUnitsWhateverMovesAtAnEdit` and `TestABucketThatIsEditedWhileItsUnitsAreInTheLogKeepsThem` show it. The adversary has the new moves `squeeze` and `miss`, and edits through plans.
Of 300 histories, 48 overspend if a surplus pays no toll, 24 if a late message pays none, and 4 if a gate forgets its debt before all have heard. Format 8 gains two fields in a limit's edits, and two in a gate's message.

**Each lot paid the whole of a lowering, and that is partly fixed (also seen as C19).** So 100 lowered to 50 while two deposits of 50 waited kept nothing, and on real nodes six edits between 100 and 101 left 79.
The log now looks at its roster as it takes a lowering. If a gate is missing, a deposit waits or the roster is under 10 s old, it can have every unit of the bucket shrink in proportion to the burst, wherever it is, and no lot pays for the lowering (`Toll.Shrink`).
So a full bucket stays full. Either rule keeps the bound, so the log's choice between them cannot break it. Format 8 gains a field in a limit's edits, and one in a gate's message.
`TestABucketThatIsHalvedWhileAllItsUnitsAreInTheLogKeepsHalf` and `TestABucketThatIsLoweredDuringADeployStaysFull` show it. `TestNoLoweringDuringADeployOverspendsABucket` mixes the two rules, and found nothing in 12,000 histories.

**That fix caused a worse loss, which a second reader mended.** The log shrank at every such lowering, so a fault in one region cost units in all five, as did a gate that had only joined or crashed.
It now shrinks only if the lowering takes no larger a part of the burst than the bucket's weights give to the regions affected (`movingPart`). Otherwise lots pay, as they did before.
These are the calls that a bucket of 1,000 then allowed, in virtual time, with one gate in each of five regions.

| Fault | Units left | New burst | Lots pay | All shrink | Now |
|---|---|---|---|---|---|
| Every gate is stopped | 1,000 | 500 | 0 | 495 | 495 |
| Every gate is stopped | 500 | 500 | 0 | 245 | 245 |
| A rolling restart | 1,000 | 900 | 818 | 898 | 898 |
| A rolling restart | 1,000 | 500 | 396 | 495 | 396 |
| A rolling restart | 200 | 200 | 156 | 39 | 156 |
| One region is cut off | 700 | 500 | 496 | 347 | 496 |
| A gate crashed 35 s ago | 500 | 500 | 397 | 200 | 397 |
| A gate joined 4 s ago | 700 | 500 | 495 | 350 | 495 |

In none of 144 such cases is it now worse than when lots always paid. It can be, by the part that the lowering takes, if the regions affected have already spent their units, or if a dead gate is never known to be dead.
The cost is the fourth row. `TestASteepLoweringCostsNoMoreThanTheUnitsThatAreAway` fails without the mend, and `TestAFullBucketStaysFullIfItIsLoweredByNoMoreThanThePartThatIsAway` without the weights.

**Still open.** Neither rule is exact. A bucket of 100 that has 50 left, and is halved while every gate is stopped, keeps 25. `TestAHalfEmptyBucketThatIsHalvedDuringADeployKeepsItsUnits` shows that, as an expected failure.
A full bucket of 100 that is raised to 101 and put back loses one, so eight such edits during deploys left 90 on real nodes. The log cannot rule out that it had refilled, since its time may lag.
A lot that moves with no change of the roster, as after new weights, still pays the whole of a lowering. And with no fault at all, a gate keeps only its part of the new burst:
with two gates a region, a bucket of 1,000 whose 700 units lay unevenly kept 312 when it was halved. We made two more attempts to do better.

1. Shrink only the units that are on the move. Then 28 of 300 histories overspend, since a gate that is half full keeps all that it has.
2. Shrink at every lowering, so that no lot ever pays. That is safe, but it takes units from every bucket that is partly spent: `TestAHalfEmptyBucketThatIsHalvedWhileAllIsCalmKeepsItsUnits` fails.

A third attempt is kept, for a calm cluster. A gate spills what no longer fits as soon as it hears of the lower burst (`spillAtLowering`), and units that find room within that second pay nothing.
A bucket of 1,000 with 700 left in uneven parts kept 434 when it was halved, and now keeps 500 (`TestACalmLoweringKeepsTheUnitsThatFit`). It still keeps 434 if the edit comes in a second's last 100 ms.
An edit of a plan does not do this, since the surplus of each full bucket goes round every gate, and a plan may have very many.

No rule can be exact unless gates count the whole bucket first. Halve a burst of 100 that is in two lots. Of 25 and 25, each must keep 25. Of 75 and 0, the first must keep 50. But neither lot can tell those from 75 and 25, which would then keep 75.
A count would have to hold every lot back until every gate had answered, which in a cut is until it heals. That refuses more calls than the loss does.

A second reader followed tolls through plan moves, deletions, full tolls, snapshots and new epochs, and found no way to escape one. That reader did find [an overspend by lent room](c8-undone-lowering.md), and mended [a loss at stops during a cut](c13-bucket-stop-in-a-cut.md).

**A late request could wipe out a gate's units, and that is fixed.** A gate keeps four balances, and an idle bucket's units lie in that of the last second in which it was used. A gate whose lease had just ended could not carry them forward.
If it was then asked about the last second that it could open, it opened that one, which one time in four took their place. Now no window takes that place (`awaitsCarry`), and the gate answers as it does for any window that it cannot open.
That leaves its table as if the request had never come, so the bound is not touched. In `TestASlowBucketKeepsItsUnitsThoughALateRequestFindsAGateOutOfTouch`, a bucket of 100 allowed 51 without the fix.
In virtual time, with two cuts and gates that stall at random, one history of 500 lost a region's 20 units, and now none does. It was not seen on real nodes.
A second reader had the buckets' adversaries ask every gate that was out of touch about its last four seconds. The new rule acted some 195,000 times in 10,000 histories, and none overspent.

**A count that ends early can look like a loss.** After two regions were cut off in turn for 5 s, a bucket of 100 once allowed 86 on starved cores. That count calls each gate until it refuses, in four rounds a second apart.
Each refusal makes a region ask the others for units, so some have left a gate, or are on their way, when its turn comes. We counted 24 such buckets on real nodes, on busy cores and before the fix above.
Four rounds gave 84 to 99, with a median of 98, and two were under 90. Fourteen rounds gave 100 for every one. The earlier build c367350 gave 89 to 99, with a median of 98.5 and one under 90, and then 99 or 100.
The two builds gave the same totals in virtual time, where four rounds allow 99 if no gate stalls. The run that gave 86 did not count on, so we cannot be sure which of the two it met.

**Deposits that wait side by side each dwindle, and that is partly fixed.** After 69 clean stops on real nodes, a bucket of 100 that was never edited allowed 98. In virtual time, five regions that stopped for a minute left 96, and for an hour none.

The first attempt is kept. While the roster lists no gate, only newcomers' seats are dealt, which are at most a fifth of the refill. So for those seconds a lot pays in proportion to its size, and all lots together pay at most about a quarter of the refill.
`grant/bucket.go` has the argument. A lot pays in full if the bucket has been edited since it set out. The minute now leaves at least 99 (`TestAnUnusedBucketStaysFullWhileEveryGateIsStoppedForAMinute`), and the hour 89. On real nodes, one such minute left 99.
Only the gate that receives a lot works this out, and only in format 8. So no entry, row or message changes, and a gate that still pays in full is safe beside it. It costs a look through the rosters for each late lot.

`TestNoStopOfEveryGateOverspendsABucket` is a new adversary, which found nothing in 5,000 histories. Of 500, five overspend if those seconds are free, and 11 if every roster has the low price.
The stories in `safety/outage_test.go` also overspend at half the price, or if edits or draws are ignored. A lot pays in full for the last 3 s of an empty roster, or of its journey.

A second reader followed the argument through loans of room, joined lots, edits, dropped rosters and new epochs, and found no overspend. Nor did 400 runs with bursts from 1 to 4,000, up to 100 lots, up to three journeys
and up to 205 newcomers, which counted every fine unit. At two thirds of the price, 11 of 50 such runs passed the bound. Without the 3 s, a burst of 4,000 allows 4,001 (`TestALotPaysInFullForDrawsThatItsReceiverHasYetToHearOf`).
The log would grant a draw that is later than those 3 s if its time lagged, but no honest gate draws on a window of a second.

The second attempt had the lots of several absent regions share the price while other regions run. Four of 500 histories overspent, and a burst of 3,000 allowed 3,021 (`TestALotPaysInFullThoughAnotherRegionIsAwayToo`).
One region's lot may have found room long before, and another's cannot tell. It was not kept. So four regions of five that stop for a minute still leave 97.
`TestAnUnusedBucketStaysFullHoweverItsRegionsStop` shows that and the hour, as an expected failure.

The reader of `Toll.Shrink` followed it through both orders of the two rules, raises between lowerings, parked lots and snapshots, and found no overspend. Nor did 4,000 new histories after the mend. Of the usual histories, 12 still overspend if a gate's own units do not shrink, and 15 if a message's do not.

A reader of `movingPart` found that it reads only saved state, in no map's order, once for each entry and only in format 8. In 1,500 new histories with a restart of the keeper before every entry, none overspent, and the keeper never differed from one that ran on.
