# TJ7: after a crash, a shadow bucket's subject could owe two bursts

**Fixed, in format 10.** It only refused, and it came with [the fix of TA6](ta6-shadow-bucket-in-doubt.md), which passed the limit.

**Found by** an outside test of that fix, on real processes.

**How it showed.** A shadow with `per` has a burst of 40 and gains one a second. Just after a crash a subject makes 40 calls, and 44 s later the limit is enforced. The subject got 11 calls, and not 40.

**The cause.** A shadow fears nothing, so its tab takes a whole burst. The tab then got no refill until the feared burst was paid, though a bucket can never owe both.

**The fix.** A tab keeps a second figure for such a subject: by how much its row and the held refill overlap (`internal/subject/overlaps.go`). That travels with the row.
To cap the row itself would not do, since the feared debt may prove to be nothing, which is TA6 again.

**A second bug.** We played crashes, stops and pauses beside one central counter. In 3 of 100 histories the old code left a subject up to 4 tokens too many, and our first fix up to 9.
A gate that woke from a pause had outdated copies of tabs, took a call for over the shadow, and did not count it. The copies were dropped later. A tab now counts such calls too, up to the burst.

**The tests.** `TestAShadowBucketOwesOneBurstAtMostAfterACrash`, `TestAShadowBucketRefillsFromItsLastCallAfterACrash` and `TestNoFaultLeavesAShadowBucketMoreThanOneCounterWould`, in `internal/subject`, failed first.

**The cost.** While a crash is feared, a shadow's subject takes up to twice the memory. If a paused gate returns with a real debt, that still adds to the tab, as [tabs refill late](tab-refills-late.md).
