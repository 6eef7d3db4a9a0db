# R9: a slow bucket is empty after a restore

**Open, and no fix keeps the bound.** The runbook says that token buckets are back within about 10 s of a restore. They do begin to refill by then, but from empty.

**Found by** the outside readers of bea300c, who saw it once.

**How it showed.** A bucket of 1,000 a day with a burst of 100, which had never been called, refused every call after a restore at bea300c. In virtual time it still allows none after 30 s, and 41 after an hour.

**The cause** is that of [K12](k12-k13-open.md). A restore begins a new epoch, and no unit of the last one is kept.

**Why it stays.** Take two histories with the same backup, in which every gate is lost with the keepers. In one the tenant emptied its bucket just before the loss, and in the other it made no call.
The restored cluster is the same in both. Whatever it allows in the second, beyond the refill since the restore, can pass the bucket's bound in the first.

**An attempt for gates that outlive the keepers.** Each gate kept its units across the restore, if the restored rate and burst were those that it knew, and paid the whole refill for each second since it had last counted them.
The unused bucket was then full, and the emptied one stayed empty. But 11 of 1,000 histories overspent, so it was not kept.

In the simplest, one gate is cut off, the rate is raised and put back, and the other gate fills and is spent. After the restore the first gate spends its own half, and a bucket of 100 allows 137.
That gate has heard just what it would have, had the keepers been lost as its cut began, and the backup is the same. So a gate that survives can keep nothing either, unless every other gate survives to say what it knew.

**What we have not tried.** `limit reopen` could fill buckets, as an operator's grant. That would change what an entry of the log does, so it needs a new format.

**Tests.** `TestAnUnusedBucketIsFullAfterARestore` is the second history, and is expected to fail. `TestABucketThatWasEmptiedAfterTheBackupIsNotRefilledByARestore` is the first.
`TestAGateThatOutlivesARestoreKeepsNoUnitsThatOthersMayHaveGained` and the adversary `TestNoRestoreOverspendsABucket` are what the attempt failed. The adversary needed `-histories 2000` for that.
