# MO1: large calls in two regions lock a long limit

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** Two regions each retry a call that costs 900 of a month's 1,000. Both get `share_empty` for as long as they retry, and so do calls of 1 elsewhere.

**The cause.** `tuning.ShareState.Gift` keeps a region's units for its refused calls. The tie-break goes by the account's cost, which is 1 with `costFromCall`.

**The suggested fix, untried.** Tell the broker the least cost of the refused calls. A region that cannot pay that yields to a lower region, and to cheaper calls.

**The test.** `TestLargeCallsInTwoRegionsDoNotLockAMonth`, in `internal/quota/broker`, is expected to fail. Its control passes.
