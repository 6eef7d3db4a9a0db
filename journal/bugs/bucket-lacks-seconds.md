# A bucket that is in use can lack several seconds' refill

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It only refuses. It is what is left of [BU4](bu4-deploy-drains-a-bucket.md) and [BU5](bu5-calls-drain-a-bucket.md).

**Found by** an adversary that was written for their fix. Its rule is that, with no crash, all gates together stay within three seconds' refill of one central bucket, and never exceed it.

**How it shows.** Gates stop and start while calls take 20 to 80% of the rate. Before that fix all 24 histories broke the rule. Now 17 do, and are first seen short by 3.0 to 6.1 seconds' refill. None overspends.

**The cause, by reading.** A full bucket holds a second's refill less than its burst, and spends the rest early, which the adversary does not count. A region that drains gains only its own part of the refill, while that of the full ones overflows until it asks.
Units that miss their second on the way pay a whole second's refill.

**What was tried.** Spilling before a room shrinks, and asking before a region is empty, which are the fixes above. Letting rooms glide from one deal to the next was not built. It changes the argument for the bound.

**The test.** `TestDeploysAndSteadyCallsCostABucketAtMostThreeSecondsRefill`, in `internal/quota`, is expected to fail.
