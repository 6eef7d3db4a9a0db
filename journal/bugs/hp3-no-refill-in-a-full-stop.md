# HP3: subjects' buckets gain nothing while every gate is stopped

**Fixed, in every format.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it showed.** A bucket of 100 at 5 a second is emptied, and all gates stop cleanly for 22 s. It then passed 25.

**The cause, as the code then was.** The gate reads its file before any roster lists it, so the shard's clock stops at the time of the stop. `Counter.advance` then takes the catching up for a jump of the clock.

**The fix.** A shard takes the offset between its clocks from the first time that it is told, and not from where its own clock has got to.

**The test.** `TestABucketRefillsWhileEveryGateIsStopped` failed first.

**The cost.** None.
