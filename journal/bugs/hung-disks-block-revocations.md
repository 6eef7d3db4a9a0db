# Hung disks block a revocation while gates go on allowing the key

**Open.**

**Found by** [reading the code](found-by-reading.md).

**How it shows.** With three disks hung, revocations got 503 and gates kept their leases. No revocation was acknowledged, so no promise was broken.

**Cause.** A revocation needs the disks of a majority, and a proof needs none. By reading, a keeper exits only once a write has hung for a minute.

**An attempt that is not in the product.** Once an urgent proposal had waited for 7.5 s, each voter with a write 5 s old abstained from proofs. Proofs then ended with three or five disks hung, and went on with two, or with nothing urgent.
But `TestNoWindowIsDealtTwiceAfterAStallACrashAndAStepBack`, in lab/sim, failed: it requires that gates serve through a stall of every disk. That test must first be replaced by one as strict.

**Test.** `TestARevocationIsSavedOrProofsEndThoughDisksHang`, in internal/replog/replica, is expected to fail.
