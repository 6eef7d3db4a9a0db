# C7 and C9: `limit_reached` was said, and then taken back

**Fixed, in format 8.** `limit_reached` means that retrying will not help (D25, B7). This was what was left of P8.

**Found by** [the fifth audit](../audits/audit-5.md) (C7), and by [the sixth](../audits/audit-6.md) (C9).

**How it showed.** On real processes (`go run ./lab/recorder -faults copies -seed 3`), a window of 30 minutes said `limit_reached` at 577 of 1,070 after kills, a raise and a cut, and then allowed 65 more calls (C7).
Another said it at 2,489 of 2,774 after a kill and a lowering, and a clean stop then freed 61 more (C9).

**Causes.** We wrote a simulation in which frames, commands and each gate's feed take time, and which judges every refusal (`quota/safety/weather_test.go`). It found six.

| Cause | Fix |
|---|---|
| A gate's word that it had no units was still believed after a raise, a draw or a delivery had given it some. This is C7. | Each such word carries a stamp of the ledger (`ledger/stamp.go`), and counts only at the same stamp. The latest roster also says whether a deposit waits. |
| Units that were withheld for a dead debtor became spendable in a hand-over. This is C9. | They [stay withheld](q1-lowering.md). |
| What a stopping gate had spent counted twice for a moment, as its own and as its successor's. | A holder forgets it once that gate says that it is leaving. |
| A report that crossed an order said that units were no longer withheld, and its count of them was ignored. | The holder asks again. |
| A region that had had units between its two words that it was dry was believed. | The word carries a count of the region's gains, which must be the same both times. |
| Fractions of draws that had yet to be gathered made one more unit. | A gate that has any is not dry. |

**Tests.** `TestLimitReachedIsNotTakenBackAfterARaise`, `TestLimitReachedIsFinalThroughKillsCutsAndRaises` and `TestWhatAStoppedGateSpentCountsOnceAtAHolderThatIsNotItsSuccessor` fail without their fixes. The weather hardly ever meets the last three causes, so each has a test of its own in `holder/reached_test.go`, which fails without its rule.

**A second reader found a seventh cause, which is fixed.** A gate whose feed had stalled could not open a new window, and its word that it had no units was believed.
A gate is now not dry while a proof or a seal may yet give it units. `TestAWindowIsNotCalledSpentOnTheWordOfAGateThatCannotOpenIt` failed before. The weather met it once in 3,000 histories, so after a change run some thousands, with `-weathers`.

**And an eighth, which is fixed.** A region that had sent its withheld units to the gate that gathers them still believed that gate's earlier word that it was dry. It now asks twice again, once it has nothing withheld or on its way.
`TestALoweringAfterAKillDoesNotChargeTheDeadGateWithOthersDraws` fails without that.

`limit_reached` can still be taken back if a gate that was found dead comes back with units, which is [Q17](q17-back-from-the-dead.md).

**Costs.** A message that says "no units" is about five bytes longer. Rosters have two new fields, and are sent again at each delivery. After a draw or a change of the roster, `limit_reached` takes a second or two longer.
No window is called spent while a deposit waits that may have units of it, which is a minute at most while any gate is up.

A second reader mixed every weather in 1,200 histories, half of them with kills. No `limit_reached` was taken back.
