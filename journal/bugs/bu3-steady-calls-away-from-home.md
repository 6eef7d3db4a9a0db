# BU3: steady calls are refused away from a bucket's home

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A tenant with a declared home has 10 calls a second and a burst of 200, and sends 8 a second over five regions. It got 53 to 68%, while its bucket was 83% full.

**The cause.** `KeepingHome` leaves the other regions 17% of the refill and the room, and `trade` fetches only for the rest of the second. The home's refill overflows meanwhile.

**The suggested fix, untried.** Let a region that stays short fetch some seconds' worth, with room. Or deal the refill by steady demand, and keep only the room at home.

**The test.** `TestSteadyCallsWithinABucketsRatePassAwayFromItsHome`, in `internal/quota`, is expected to fail. Its control passes.
