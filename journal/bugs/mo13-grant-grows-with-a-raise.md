# MO13: a grant from zero is shown as growing with a raise

**Fixed in format 10.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** A month of 100 is reopened `--from-zero`, and raised to 1,000,000. `RateLimit-Policy` then says 2,000,000, and `tollgate quota` that 1,000,000 are forfeited. Only the figures are wrong.

**The cause.** `long.Record.grantedAgain` works the grant out from the present limit.

**The fix.** The log records the window's highest limit at the restart, and the grant never exceeds that. Our first version then let a second restart shrink the first one's grant, which `TestNoHistoryOfReopeningsPassesWhatWasGranted` caught.
A grant after a restore still follows the limit, since the lost epoch may have had the same raise.

**The test.** `TestAGrantFromZeroDoesNotGrowWithARaise`, in `internal/quota/broker`, failed first.
