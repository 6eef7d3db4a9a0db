# BU12: a restart of its gates drops a learnt home

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** A tenant has burst in one region, and goes on sending small clumps of calls. After a clean restart of that region's gates, a burst of 70% there is partly refused.

**The cause.** The new holder has no record of the burst. `BurstsMatter` finds only clumps, and `partsForBursts` clears the home.

**The suggested fix, untried.** Count a region that the standing names as having burst, until 25 hours have passed.

**The test.** `TestALearntHomeOutlastsARestartAmidClumpsOfCalls`, in `internal/quota`, is expected to fail. Its control passes.
