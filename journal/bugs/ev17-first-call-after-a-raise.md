# EV17: the first call after a raise of a long limit is refused

**Fixed where the log is near.**

**Found by** an outside test of everyday use, on real processes.

**How it showed.** With its two lines pasted together, the tutorial's call after the raise got `share_empty` in 4 to 7 of 10 tries, on two busy cores.

**The cause.** The gate has the new limit before its units: [a region lends a raise](../decisions/lending-a-raise.md) only once the log has its word.

**The fix.** The broker has that call wait for the log, for up to 70 ms.

**What is left.** A call waits 100 ms at most, so where a commit takes longer it still gets `share_empty`, and its retry passes. To lend a raise without the log's word would let a region's death forfeit its part of every raise.

**The test.** `TestTheFirstCallAfterARaisePasses`, in `internal/quota/broker`, passes with a near log, and is expected to fail with a far one.
