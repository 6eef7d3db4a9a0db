# UF3: a shadow bucket from 0.2.0 was enforced with no refusal, and allowed 176 of 100

**Fixed** by [the fence for buckets](ua3-enforced-shadow-bucket-forgets.md#the-second-fix), commit faf37667.

**Found by** an outside test of upgrades, on real processes.

**How it showed.** Under 0.2.0, six shadow buckets of 100 that gain 6 an hour each allowed 95 calls at one gate. Every node was upgraded cleanly, the upgrade was finished, and 15 s later the buckets were enforced.
Two of the six allowed 175 or 176 in all, in two runs of two. With this release alone, each allowed 100.

**Cause.** Gates of 0.2.0 forgive a shadow bucket's debt every second, so its count is not whole. Keepers refused to enforce a shadow that older gates had counted, but `tightenings.between` left out buckets that have no `per`.

**Fix.** That exception is gone. Keepers refuse before format 10, and after it until the bucket would have filled. The case that showed the bug now gets that refusal.

**Test.** `TestAShadowFromBeforeFormat10IsNotEnforcedInThatWindow`, in `internal/keeper/store`, has such a bucket.

**Cost.** After an upgrade, an older shadow bucket cannot be enforced for as long as it takes to fill: nearly 17 hours for these. A limit with a new name can be put at once.
