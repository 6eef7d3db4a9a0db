# TO3: `limit reopen --all` leaves the next long window closed

**Fixed in format 10.**

**Found by** an outside test of the operator's tools, on real processes.

**How it showed.** A restore or a vouch ends up to about 4 s before a long window begins, and a script reopens at once. Tenants with no call then get `limit_reached` for that whole window. A second reopening mends it.

**The cause.** The new epoch closes windows some seconds ahead, and `long.Writer.Reopen` opens only the present one.

**The fix.** `Reopen` also opens the next window, if that is closed and begins within ten seconds.

**The test.** `TestAReopeningJustAfterARestoreOpensTheNextWindowToo`, in `internal/quota/broker`, failed first.
