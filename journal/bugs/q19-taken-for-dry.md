# Q19: a gate that had been sent units was taken for dry

**Fixed.** A region could say that it was dry while one of its gates had units. A tenant was then told `limit_reached` a call early. This needed no upgrade and no lost frame, but only a gate that took over 80 ms to answer its neighbour.

**Found by** a second reader of the fix to C26.

It first showed in [a recount](c26-lowered-after-a-finish.md). The other tests of `limit_reached` flood every gate, which spends a stray unit before anybody is told that there is none.
With single calls it showed in 3 of some 70,000 simulated histories, in clusters that began in format 8. On real processes, on an overloaded machine, a build without the fix once said `limit_reached` at 599 of 600 in `precision-minutes`. We did not trace that.

**There were two causes.** A holder believes for a second or more that a gate has nothing, which is longer than the two rounds in which regions say that they are dry.

- A gate stands in for a holder that is slow to answer, and asks other regions for units. It did not tell the holder when they came. Now a gate reports any units that a trade or an order brings it without its holder's knowledge (`reportStrayUnits`).
- A report that had crossed an order was believed if it came over 80 ms later. Now a report from before the last order with units is no word that the gate is dry, however late it is (`predatesUnits`).

Both change only advice, and no format or message.

**What shows it.** `TestSingleCallsAreNotToldTooSoonThatAWindowIsSpent`, `TestAGateTellsItsHolderOfUnitsFromAnotherRegion` and `TestAGateIsNotTakenForDryByASlowReportFromBeforeItWasSentUnits` fail without the fix. With it, none of some 100,000 histories said `limit_reached` early.
A gate that stands in still goes by its own view of its neighbours, which may be as old.

**The cost** is a report for each such transfer, and sometimes one more question before `limit_reached`. Five figures for 20 calls a minute in `internal/quota/testdata/table.txt` moved, by at most 0.03 points.

**A second reader** played 40,000 more histories of single calls. Two said `limit_reached` a call early before the fix, and two others after it. The rule for slow reports had three gaps, which are now closed for windows of 5 s or more in format 8.

- A slow report set the holder's count of orders back. The next order, with units, then had the serial of one that was unanswered, and that one's answer was believed. Now the count does not go back.
- A slow report that the gate still had units made the holder forget the order, so the next slow report was believed.
- With only those mended, two units went to and fro more often, and 5 of 2,000 lowered windows ended short, against 2. The holder was answering a want that its order had already met. Now it puts such a report aside for half a second after its last order, and 3 end short.

Each has a test in `holder/reached_test.go`. None of 100,000 histories now says it early or passes its limit. A true `limit_reached` comes as soon as before the fix: after 0.6 s at the median, and about 2.7 s at the 99th percentile.
In about 4 of 10,000, before and after, it had not come when the history ended. The one that we traced had a lone caller, in step with the frames, who kept getting `share_empty`.
Neither rule acts on a window of under 5 s, or in format 7, so they do not touch limits by the second or a cluster with a bea300c gate.

**A third reader** found no way to have a gate's reports put aside for good. Whatever order a waiting gate names, and wherever the holder's count stands, it is sent units within 0.7 s (`TestAGateThatWaitsIsSentUnitsWhateverOrderItNames`).
A `limit_reached` that never came showed in 2 of 13,000 histories of a lone caller, but only where the test left each call waiting for ever. Other regions are asked only once a call has been refused, and a real gate refuses a call when its wait is over.
Both histories were told within 1.2 s once their calls were refused. In some 148,000 histories that refuse as a gate does, every spent window was called so within 10 s. `TestALoneCallerIsToldThatAWindowIsSpent` plays 60 of that kind.

**What was left after that.** While two gates of a region both act as its holder, one may pass the last unit to a region that has already told the other twice that it is dry. We saw that once in 100,000 histories, before the third mend, which does not remove its cause.
The regions would have to be asked again after each word of a neighbour, and neighbours are asked every second, so that could put `limit_reached` off for ever.
One of those 148,000 histories said `limit_reached` at 19 of 20 in a like way. The last unit was going to and fro between the holder and a second gate, while a third stood in and had heard from each that it had none.

**Both are fixed, with no new message.** A holder that answers the recall of a gate which stands in now counts those units as that gate's (`noteReturned`), so the regions are asked again once it has none, and only then.
And a gate that stands in never calls its region dry (`mayCallDry`). It could do so only while the holder answered it anyway, so the holder is about to take over again.
`TestRegionsAreAskedAgainAfterANeighbourHasPartedWithARecalledUnit` and `TestAGateThatStandsInDoesNotCallItsRegionDry` show the two.
None of 40,000 histories of single calls said `limit_reached` early. That is too few to show the gain by itself, since the old rate was about 1 in 100,000.
