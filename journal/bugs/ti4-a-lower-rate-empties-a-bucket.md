# TI4: lowering only a bucket's rate takes most of its units

**Open.** It only refuses. 0.2.0 does the same.

**Found by** an outside test of edits, on real processes.

**How it shows.** A full bucket of 300 has its rate lowered from 100 a second to one, on a calm cluster. It then allows 28. A bucket of 1,000 that goes from 6,000 a minute to 6 allows 80, and needs hours to refill.

**The cause, by reading.** Gates carry only the burst less about two seconds' refill. The rest of a full bucket is the refill of the coming windows, which shrinks with the rate.
That explains a loss of twice the old rate. The larger losses are not traced. They may be the toll that units pay, at the old rate, while they move between gates.

**The suggested fix, untried.** Once all gates have the edit, credit each full one with its part of the difference. That makes new units, so it needs a proof that no span passes its bound.

**The test.** `TestALowerRateLeavesAFullBucketFull`, in `internal/quota/safety`, is expected to fail. Its control passes.
