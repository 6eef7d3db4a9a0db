# BU15: a small burst leaves other regions almost nothing

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A tenant with 400 a second sends 50 calls in one region, and all pass. Half a minute later it got 7 of 50 in another. Version 0.1.0 gave 45 to 49.

**The cause.** Not traced. By the manual, any burst of a tenth of the limit makes a home, though it fitted its region's share.

**The suggested fix, untried.** Take from other regions only what the home's bursts have needed.

**The test.** `TestABurstThatFitsItsRegionTakesNothingFromOthers`, in `internal/quota`, is expected to fail. Its control passes.
