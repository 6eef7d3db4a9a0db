# TK3: large calls in several regions lock a bucket

**Open.** It is what is left of BU1, and 0.2.0 has it too.

**Found by** an outside test of the fixes.

**How it shows.** Clients in three regions retried calls of 43 to 45% of the burst. Nothing passed for up to 160 s, though the bucket fills in 50.

**Cause.** Not traced. `noteLack` keeps the cheapest call only for windows, and the adversary of large calls plays no buckets.

**Suggested fix, untried.** Give that adversary buckets, and order their needs as for windows.

**Test.** None yet.
