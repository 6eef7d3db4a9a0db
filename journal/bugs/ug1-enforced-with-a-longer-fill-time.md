# UG1: after an upgrade, a bucket that was enforced with a longer fill time allowed nothing

**Fixed:** keepers refuse the edit, as they do any enforcement that comes too soon after an upgrade.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes.

**How it showed.** Shadows that fill in 10 s were enforced 20 s after the upgrade from 0.2.0 had finished. With a larger burst or a lower rate the edit was accepted, and the bucket gave `share_empty` for all 35 s that it was watched.

**Cause.** Older gates' counts of a shadow are lost, and bear on a bucket for its fill time. Keepers went by the old fill time, and gates by the new one, so gates waited for counts that never come.

**Fix.** Keepers go by the longer of the two (`mayLackCounts`). Gates cannot go by the old one, since a snapshot does not have it.

**Test.** `TestAShadowBucketFromBeforeFormat10WaitsForTheLongerOfItsTwoFillTimes`, in `internal/keeper/store`, failed first, for a tenant's limit and for a plan's.

**Cost.** The operator waits, or puts a limit with a new name. The shadow allows every call meanwhile.

**What is left, by reading.** A second edit that lengthens the fill time is not refused. Within that time of the upgrade, a gate that still has the fence, or starts, may wait in the same way.
