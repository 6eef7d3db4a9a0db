# C11: a bucket said `limit_reached` while it had units

**Fixed for buckets that take over 10 s to gain a call. It is open for faster ones.**

**How it showed.** One client emptied a bucket of 1,000 a day at random gates, with no fault. It was told `limit_reached`, with a `Retry-After` of 86 s, after 88 of 100 calls.

**Cause.** A holder guessed what other regions had left, from old views and their rates of calls.

**Fix.** A region that is refusing calls of such a bucket asks every other region what it has (`holder/census.go`). The bucket is called empty only if two rounds find less than a call in all, and no region has gained units between them.
That holds until the refill can have made a call, or the roster or the terms change. Until then the answer is `share_empty`. `TestASlowBucketIsCalledEmptyOnlyOnceItIs` shows it.

**Cost.** `limit_reached` comes about a second later. A region that refuses sends two requests to each other region for each call that the bucket gains, or two a second while units remain that it cannot get. The requests are of a kind that older gates answer.

**Still open.** A faster bucket still guesses. A count takes a second and is good for less than one call's refill, so a flooded bucket of 10 a minute would be counted nearly all the time, out of the budget that moves other tenants' units. We have not measured that.
`TestABucketOfTenAMinuteIsCalledEmptyOnlyOnceItIs` is expected to fail. Nor does a count include a region that is cut off and has left the roster.
