# HP3: subjects' buckets gain nothing while every gate is stopped

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** A bucket of 100 at 5 a second is emptied, and all gates stop cleanly for 22 s. It then passed 25.

**The cause.** The gate reads its file before any roster lists it, so the shard's clock stops at the time of the stop. `Counter.advance` then takes the catching up for a jump of the clock.

**The suggested fix, untried.** Set the offset only once the clock has caught up, or take the file only when the present turn is decided.

**The test.** `TestABucketRefillsWhileEveryGateIsStopped`, in `internal/subject`, is expected to fail. Its control passes.
