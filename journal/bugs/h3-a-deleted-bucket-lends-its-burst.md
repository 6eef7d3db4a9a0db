# H3: a bucket that is put back smaller allows its old burst for a moment

**Found by** [the random histories](../decisions/random-histories.md): seed 5, history 308.

**How it showed.** A bucket with a burst of 400 is deleted, and 12 s later is put with 100. It allowed 378 calls in the next 3 s. It allowed 399 when the first was put and deleted in one edit, and so was never in force. With no earlier bucket it allowed 99.

**The cause.** `Ledger.Edit` brings a deleted account back as an ordinary edit. The bucket has gone on filling, and a lower burst has 3 s to take hold.

**The fix.** A gate trims its units as it hears that the bucket is back (`grant/putback.go`). On real processes those cases now allow 99 or 100.

**The cost.** A gate that holds more than its room gives up the fall in the burst twice.

**The test.** `TestABucketThatIsPutBackSmallerAllowsOnlyItsOwnBurst` and `TestABucketThatIsPutBackSmallerHasOnlyItsNewBurst` failed before. `go run ./lab/recorder -faults histories -fronts 1 -gates 9 -large 1 -seed 5 -history 308 -lanes 10 -for 0 -restarts=false` showed it in five lanes of ten. The recorder still counts that check apart, and does not fail for it.
