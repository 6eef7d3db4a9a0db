# MO13: a grant from zero is shown as growing with a raise

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** A month of 100 is reopened `--from-zero`, and raised to 1,000,000. `RateLimit-Policy` then says 2,000,000, and `tollgate quota` that 1,000,000 are forfeited. Only the figures are wrong.

**The cause.** `long.Record.grantedAgain` works the grant out from the present limit.

**The suggested fix, untried.** Record the limit at the reopening.

**The test.** `TestAGrantFromZeroDoesNotGrowWithARaise`, in `internal/quota/broker`, is expected to fail. Its control passes.
