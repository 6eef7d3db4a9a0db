# TO3: `limit reopen --all` leaves the next long window closed

**Open.**

**Found by** an outside test of the operator's tools, on real processes.

**How it shows.** A restore or a vouch ends up to about 4 s before a long window begins, and a script reopens at once. Tenants with no call then get `limit_reached` for that whole window. A second reopening mends it.

**The cause.** The new epoch closes windows some seconds ahead, and `long.Writer.Reopen` opens only the present one.

**The suggested fix, untried.** Open every window that the epoch closed. Or have `ReopenLimits` wait until the closed span has passed, in which case the test must move to the admin API.

**The test.** `TestAReopeningJustAfterARestoreOpensTheNextWindowToo`, in `internal/quota/broker`, is expected to fail. Its control passes.
