# TJ7: after a crash, a shadow bucket's subject can owe two bursts

**Open.** It only refuses, and it came with [the fix of TA6](ta6-shadow-bucket-in-doubt.md), which passed the limit.

**Found by** an outside test of that fix, on real processes.

**How it shows.** A shadow with `per` has a burst of 40 and gains one a second. Just after a crash a subject makes 40 calls, and 44 s later the limit is enforced. The subject gets 11 calls, and not 40.

**The cause.** A shadow fears nothing, so its tab takes a whole burst. The tab then gets no refill until the feared burst is paid, though a bucket can never owe both.

**The suggested fix, untried.** Keep a second figure for each subject on a tab, as [tabs that refill late](tab-refills-late.md) need too: what it owes if it had no earlier debt.

**The test.** `TestAShadowBucketOwesOneBurstAtMostAfterACrash`, in `internal/subject`, is expected to fail. Its control passes.
