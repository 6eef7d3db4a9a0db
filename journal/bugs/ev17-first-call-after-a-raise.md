# EV17: the first call after a raise of a long limit is refused

**Open.**

**Found by** an outside test of everyday use, on real processes.

**How it shows.** With its two lines pasted together, the tutorial's call after the raise got `share_empty` in 4 to 7 of 10 tries, on two busy cores.

**The cause.** The gate has the new limit before its units: [a region lends a raise](../decisions/lending-a-raise.md) only once the log has its word.

**The suggested fix, untried.** Hold that call until the units come.

**The test.** `TestTheFirstCallAfterARaisePasses`, in `internal/quota/broker`, is expected to fail. Its control passes.
