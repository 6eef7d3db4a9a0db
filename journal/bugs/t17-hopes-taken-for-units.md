# T17: a spent window that was called from several regions kept saying `share_empty`

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed.** A tenant with nothing left should be told `limit_reached` within 20 s (D25).

**Found by** a tester, on real processes.

**How it showed.** A tenant spent 60 of 60 on a window of 40 minutes, and a gate was killed and started again. Five regions then each had a call a second for 26 s. Most of those calls got `share_empty`, and one region never said `limit_reached`.
A lone caller was told within 4 s. The machine was overloaded, but the simulated cluster shows the same with no load.

**The cause.** What a killed gate had spent is unknown, so no sum shows that the window is spent. A holder must then hear every other region say twice that it is dry, and asks each in turn.
Each request said how much the asker has, and counted what it had just asked of the regions before. So a region with nothing, which wanted 10, told the others that it had 0, 10, 20 and 30.
They believed that, and began their own two rounds again. With callers in several regions, the next such request came before the second round had ended.

**The fix.** On a window of 5 s or more, a request to a region that seems to have nothing says only what the asker really has (`holder/trade.go`). A region that seems to have units is still told what is expected, so that several do not give for the same need.
No message or format changes, and neither does the rule for `limit_reached`. That never rested on these figures: units that move between two rounds show in the receiver's count of gains, and a sender is not dry until they have arrived.
An older gate still sends the old figures, so the bug can show until every gate is upgraded.

**The tests.** `TestCallersInSeveralRegionsAreAllToldThatAWindowIsSpent` failed in all ten of its histories before. On real processes, every region now said `limit_reached` from its third call on.

`TestCallersInSeveralRegionsAreNotToldTooSoonThatAWindowIsSpent` looks for the opposite fault, with single calls and with frames that are slow or lost. It found none in 5,000 histories with the fix, and fails in 10 of 300 if the second round is taken out.
Nor did 2,000 histories each of the older test of single calls and of the two weathers with kills. So few cannot show a change in [Q19](q19-taken-for-dry.md), which comes about once in 100,000.

**The cost.** Ten figures for 20 calls a minute in `internal/quota/testdata/table.txt` moved, seven up and three down, by at most 0.06 points.

**What is left.** While a region's gates take over 80 ms to answer each other, that region is not known to be dry, and such a window still says `share_empty`. The slow gate may have units, so that is the safe answer.

That is open, after an attempt that failed. We had a holder put off its reply to another region while a neighbour that had lately been dry was slow to say so again. 21 of 38 late calls were still told to retry.
By our reading, the holder asks again every 80 ms, so some question is nearly always unanswered in its own region too. To go by the neighbour's last word would miss units that have reached it since.
`TestAWindowIsCalledSpentThoughNeighboursAreSlowToAnswer`, in `internal/quota/safety`, is expected to fail. Its control passes.
