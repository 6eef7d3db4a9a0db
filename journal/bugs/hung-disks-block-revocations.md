# Hung disks block a revocation while gates go on allowing the key

**Open.**

**Found by** [reading the code](found-by-reading.md).

**How it shows.** With three disks hung, revocations got 503 and gates kept their leases. No revocation was acknowledged, so no promise was broken.

**Cause.** A revocation needs the disks of a majority, and a proof needs none. By reading, a keeper exits only once a write has hung for a minute.

**Suggested fix, untried.** Have a keeper whose write has hung for some seconds stop counting towards proofs. Gates would then refuse every call in such a stall.

**Test.** `TestARevocationIsSavedOrProofsEndThoughDisksHang`, in internal/replog/replica, is expected to fail.
