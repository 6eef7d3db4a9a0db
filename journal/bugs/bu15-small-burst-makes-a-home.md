# BU15: a small burst leaves other regions almost nothing

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** A tenant with 400 a second sends 50 calls in one region, and all pass. Half a minute later it got 7 of 50 in another. Version 0.1.0 gave 45 to 49.

**The cause.** Any burst of a tenth of the limit made a home, though it fitted its region's share.

**The fix.** A tenant with no home gets none for a burst that would fit an even share one and a half times (`tuning.NeedsNoHome`). Its region still becomes the usual one, with over half, so each other has 48 or more of 400.

**The cost.** No deal can keep 80% at home and an eighth in each of four other regions. So after a burst of between a tenth and a fifth of the limit, a large one may be partly refused, as a first burst is.
A margin of 1.2 took that too far: tenants whose bursts vary got 93% of their second, where the bar is 99%.

**The test.** `TestABurstThatFitsItsRegionTakesNothingFromOthers`, in `internal/quota`, failed first.
