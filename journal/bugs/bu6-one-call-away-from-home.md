# BU6: a full bucket refuses one call again and again, away from its home

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A tenant with a declared home has 3 calls a second and a burst of 10. One call in another region got `share_empty` 40 times in 40 s. In simulation that depends on when in the second it is retried: at 0.1 s it never passes, and at 0.6 s its first retry does.

**The cause.** The units came without room, since the lender kept all of that for its own refill. So they were dropped at the end of the second, before the retry.

**The fix.** `LendRoom` always offers half of the lender's room.

**The test.** `TestOneCallToAFullBucketPassesAwayFromItsHome`.

**The cost.** The call can still need several tries. No figure in the table of buckets fell by more than 0.3, and a burst of 300 now gets 265 by its third try, where it got 201.
