# MO1: large calls in two regions lock a long limit

**Fixed,** from format 10.

**Found by** an outside test of long windows, on real processes.

**How it shows.** Two regions each retry a call that costs 900 of a month's 1,000. Both get `share_empty` for as long as they retry, and so do calls of 1 elsewhere.

**The cause.** `tuning.ShareState.Gift` keeps a region's units for its refused calls. The tie-break goes by the account's cost, which is 1 with `costFromCall`.

**The fix.** Marks and requests name the cheapest waiting call, and brokers and the log go by [BU1's order](bu1-large-calls-lock-a-limit.md) (`broker/dear.go`). Before format 10 the log cannot carry that cost.

**What failed.** With only that, the adversary still found calls that waited for over 5 s. A region kept half of its units after a dear call, as if more were coming. A part of a call was granted, and so could not be recalled.
And a region that had lost to an earlier need paused for 3 s before it asked again.

**The tests.** `TestLargeCallsInTwoRegionsDoNotLockAMonth`, and `TestSomeRetriedCallThatFitsAlwaysPasses`, which failed 26 of 60 histories before, and none of 1,000 after.

**The cost.** While a dear call is refused and other regions have units, its region writes a request every 0.7 s.
