# BU3: steady calls are refused away from a bucket's home

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** A tenant with a declared home has 10 calls a second and a burst of 200, and sends 8 a second over five regions. It got 53 to 68%, while its bucket was 83% full.

**The cause.** `KeepingHome` leaves the other regions 17% of the refill and the room, and `trade` fetched only for the rest of the second. The home's refill overflowed meanwhile.

**The fix.** A region whose steady calls outrun its part of the refill asks before it is empty, and fuller regions give until both are equally full (`holder/evenout.go`).
A giver lends only the room that the asker lacks, since it cannot refill room that it has lent. On real processes the same tenants got 95.0 to 100%.

**The cost.** Such a region sends requests while it still has units. Their number was not measured. [BU4's page](bu4-deploy-drains-a-bucket.md) has the cells of the table of buckets that moved.

**The test.** `TestSteadyCallsWithinABucketsRatePassAwayFromItsHome`, in `internal/quota`.
