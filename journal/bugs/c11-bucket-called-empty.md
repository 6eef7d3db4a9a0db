# C11: a bucket said `limit_reached` while it had units

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed,** but a `Retry-After` can still be too long, as the end of this page says.

**Found by** [the sixth audit](../audits/audit-6.md).

**How it showed.** One client emptied a bucket of 1,000 a day at random gates, with no fault. It was told `limit_reached`, with a `Retry-After` of 86 s, after 88 of 100 calls.

**Cause.** A holder guessed what other regions had left, from old views and their rates of calls.

**Fix.** A region that is refusing calls of a bucket that takes 5 s or more to gain one asks every other region what it has (`holder/census.go`). The bucket is called empty only if two rounds find less than a call in all, and no region has gained units between them.
That holds until the refill can have made a call, or the roster or the terms change. Until then the answer is `share_empty`. `TestASlowBucketIsCalledEmptyOnlyOnceItIs` shows it.

**Cost.** `limit_reached` comes about a second later. A region that refuses sends two requests to each other region for each call that the bucket gains, or two a second while units remain that it cannot get. The requests are of a kind that older gates answer.

**A second reader fixed the rest.** The first fix left faster buckets guessing, and left out a region that was cut off.

- Nothing is guessed now. A bucket that gains a call in under 5 s would do so before a count was of use, so its refusals are `share_empty`, as on a window of a second. A lone region still says `limit_reached`.
- No bucket is called empty while a missing gate or a waiting deposit may have units of it.
- After a count that finds less than a call, there is no other until the bucket has gained one.

`TestABucketOfTenAMinuteIsCalledEmptyOnlyOnceItIs`, `TestAFastBucketIsNotCalledEmptyByAGuess` and `TestABucketIsNotCalledEmptyWhileARegionThatIsCutOffHasUnits` show these.
A tenant that is really over a fast bucket is now told to retry after 1 s, where it was told up to 5 s. So is one whose slow bucket is within 3 s of its next call.
The cells of the table of buckets moved by at most 0.4 of a point, except for two that rose by about 1.

**A third reader broke it, and that is mended.** A region's answer was its holder's guess, and left out any gate that was paused, slow or out of touch. A lone region was not counted at all.
So with several gates in a region, a full bucket of 100 could be called empty at its first call. That happened in 216 of 900 histories, in which a neighbour's answer takes 100 ms.

- An answer now counts only if each gate of that region has reported since the round before, can open the present second, and has no units parked or on their way (`countRegion`). A lone region is counted like any other.
- Lots of up to a second's refill are not waited for, since those move all the time while calls are refused. So the count can be short by a few seconds' refill.
- `Retry-After` went by the gate's own part, so it was 86 s when the bucket would have a call in 10. It now goes by the count.

`TestABucketIsCalledEmptyOnlyOnceItIsWithNoFault` and the two tests after it in `safety/census_test.go` show the first, and pass 10,000 histories each. They leave out [Q17](q17-back-from-the-dead.md), which also reaches buckets:
6 of 1,800 histories with clean stops showed that. `TestAnEmptyBucketSaysWhenItWillHaveACall` shows the last.
At first no count could end on slow links, if the client called only once a second. `TestAPatientClientIsToldThatABucketIsEmpty` shows that. In histories 1644 and 7088, gates that all acted as the holder passed units round between their counts, so a gate that has sent a whole call in the last 2 s now gives no count. Parts of a call can still slip past in that way, and the next call then comes sooner than was said. In history 6475 a deposit reached a gate just after its count, so none now begins within 2 s of a change of the roster.

**That costs** one more round and those 2 s, so `limit_reached` comes up to 3 s later, and an order and a report for each gate in each round. A lone region with several gates now refuses a fast bucket with `share_empty`.
Older gates never say that they have counted, so no bucket is called empty during an upgrade. Cells of the table of buckets moved by up to about a point, which is noise: after the first of these changes, their means over eight other seeds had moved by -0.24 to +0.40.

**A fourth reader** found that a count moves no unit by itself, and that an older holder's answer never passes for one. Each of the three tests passed 1,500 new histories.

**Parts of a call that slip past the count are partly mended.** With clients that kept calling a bucket that gains a call in 29 s, a call passed over 4 s before a `Retry-After` had run out in 11 of 60 histories, by up to 26 s.

The first attempt had a gate give no count for 2 s after it had sent any part above a second's refill, or above three. Parts move all the time while calls are refused, so some tenants were then never told `limit_reached`. It was not kept.

The second is kept. A holder takes the bucket to have at least the largest part that it has heard of in the last 4 s (`notePart`). That leaves 3 of the 60, and 14% fewer refusals say `limit_reached`. By reading, the part then moves between other gates.
`TestABucketsRetryAfterIsSeldomTooLong` shows the gain, and `TestABucketsRetryAfterIsNeverTooLong` is expected to fail.
