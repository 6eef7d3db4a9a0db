# HP5: a subject's shadow lost counts across clean stops

**Fixed from format 10,** but [not for buckets](ta6-shadow-bucket-in-doubt.md). A subject made 50 calls on a shadow of 100 a day. Both gates stopped, and it made 50 more at the first to return. Once enforced, the limit allowed 50 more.

**Found by** an outside test of subjects and the hop.

**The cause.** A gate that lacks earlier rows counts a shadow from zero. When the rows came, it kept the higher count. A shadow also stopped counting at its limit, so enforcing a higher one allowed too much.

**The fix.** What a gate counts in doubt goes in a table under its own name. Copies of one table merge by the higher count, so a repeated hand-over adds nothing. A subject has spent the sum of all tables. A shadow's window counts every call, in every format.

**The test.** `TestWhatAShadowCountsInDoubtIsAddedToWhatComesLater` and `TestAShadowsCallsOverItsLimitCountAgainstAHigherOne` failed first. On real processes the subject got no call more.

**The cost.** While such tables last, a call of that shard makes one more look-up for each gate that has one. A shard keeps at most 64 gates apart.
