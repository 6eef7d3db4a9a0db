# BU12: a restart of its gates drops a learnt home

**Fixed.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** A tenant has burst in one region, and goes on sending small clumps of calls. After a clean restart of that region's gates, a burst of 70% there is partly refused.

**The cause.** The new holder has no record of the burst. `BurstsMatter` finds only clumps, and `partsForBursts` clears the home.

**The fix.** Clumps do not end a home whose holder has seen none of its bursts. It lapses after 25 hours, or when the tenant bursts elsewhere or its steady calls take most of the limit.

**The test.** `TestALearntHomeOutlastsARestartAmidClumpsOfCalls`, in `internal/quota`, failed first.
