# H3: a bucket that is put back smaller allows its old burst for a moment

**Open.**

**Found by** [the random histories](../decisions/random-histories.md): seed 5, history 308.

**How it shows.** A bucket with a burst of 400 is deleted, and 12 s later is put with 100. It allowed 378 calls in the next 3 s. It allowed 399 when the first was put and deleted in one edit, and so was never in force. With no earlier bucket it allowed 99.

**The cause,** by reading. `Ledger.Edit` brings a deleted account back as an ordinary edit. The bucket has gone on filling, and a lower burst has 3 s to take hold.

**The fix.** None was tried. A bucket that comes back could be trimmed before its first charge.

**The tests.** `TestABucketThatIsPutBackSmallerAllowsOnlyItsOwnBurst`, in `internal/quota/safety`, is marked as a known failure. It puts the bucket back after 1 s, and gets 299 calls. After 5 s or 12 s, in which its gates do no work, it got none at all, and that was not traced.
On real processes, `go run ./lab/recorder -faults histories -fronts 1 -gates 9 -large 1 -seed 5 -history 308 -lanes 10 -for 0 -restarts=false` showed it in five lanes of ten. The recorder prints it as known.
