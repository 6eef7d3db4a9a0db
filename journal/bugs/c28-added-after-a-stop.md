# C28: a limit that was added just after a gate had stopped lacked that gate's part

**Fixed in format 9,** by [the fix in the ledger](../superseded/births.md), which replaces the one in the gates. The rest of this page is from before that.

In [the eighth audit](../audits/audit-8.md), a limit's window was changed to 30 s just as the gates of three regions stopped cleanly. The tenant was told `limit_reached` at 80 of 200. No gate had been killed.

**Found by** [the eighth audit](../audits/audit-8.md).

**What showed it.** The recorder's profile `sweeps` adds a limit every 300 ms while a region's gates restart. Four limits of forty gave 80 of 100, so the gap lasted about 1.2 s. Long windows, raises and lowerings lost nothing.

**The cause.** A stopping gate that knows the sealed roster without it says so in its last deposit, and the log then drops its word on windows that it has not heard of (`holdRenounced`).
But that roster comes into force about 2 s later. An account that was made meanwhile was born 700 ms after the log's time, so it was dealt by the roster that still listed the gate. Nobody adopted that part.

**The fix** is in the gates alone (`mayYetBeDealt`). Until the last roster that lists it has ended, a stopping gate does not say that it has handed over all, so the log keeps its word. An heir does not begin to adopt until then either, so it sees every account that was born under that roster.
The bound is not touched: the log already kept such a word from a gate that was out of touch, and the heir only waits. Each goes by its own clock, and neither waits for an end that is over 4 s off. A stop waits for no roster, and the word goes to the gate's disk if the log is stopped.

**The tests** are in `added_test.go` and `born_test.go`, in `internal/quota/safety`. They add a limit after one stop, between two, after every gate's and after a quick restart, and then raise it, lower it, put it back or move it to a plan.
With real processes, `sweeps` added 90 such limits as a region's gates restarted, and each was whole. Six new buckets of 60 lacked a fifth.

**The cost.** The stopped gate's part of such a limit waits in the log for the region's next gate, or for a minute if none comes, as its other units do. Its word waits there even if no limit is added. Meanwhile a spent limit says `share_empty`, and not `limit_reached`.
An heir that starts at once adopts about 2 s later than it did.

**What is left.** An account is born 700 ms after the log's time, which gates do not know. If that lags theirs by more, a limit can be born under a roster that has ended by their clocks, and the part is lost as before. So it can be if that end is over 4 s off.
`TestALimitThatIsAddedAfterASlowStopWhileTheLogLagsIsWhole` is expected to fail. New buckets are [C31](c31-new-bucket.md).

**A fix in the ledger was built, and worked, but needs a new format.** In 1e911e00, no account was born before the last sealed roster that drops a gate. That held for a lag of up to 2 s, covered buckets, and left no part waiting.
But it changed what an entry of format 8 does. A keeper of c367350 works out the old birth, and with one gate told that birth and two the new one, a model allowed 125 calls of 100. So it was taken out.

**A second reader** looked for a cost to ordinary stops, and found none. A region's last gate already leaves a deposit if any limit has a window of a minute or so, and a gate with a successor outstays its roster.
In the model, 96 stops gave the same totals with and without the fix, and windows of a minute or more were called spent at the same times. With real processes, four rows of `spendable --window 30m` (`region-stops`, `scale`, `rolling` and `sigterm-all`) spent every unit, and `gate-faults` met its bars.
When a region's only gate stopped for good, limits of one and ten minutes gave 99.93% of their units, with this fix and with the one in the ledger.

`TestALimitIsNotCalledSpentWhileAStoppedGatesPartWaits` replaced a test that wanted all 4,000 units within 6 s, with no heir. Only the fix in the ledger gave that. On c367350 that case gets 3,650, and still has after 150 s.
Now it gets the rest after a minute, which `TestALimitThatIsAddedJustAfterARegionHasStoppedForGoodIsWhole` holds it to.
