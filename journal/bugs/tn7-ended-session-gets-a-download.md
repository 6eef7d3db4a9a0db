# TN7: an ended session gets a whole download if it also expires

**Open.**

**Found by** an outside test of the fixes.

**How it shows.** A session was ended during a call, and its time ran out before the answer began. The gate's proxy passed all 800,000 bytes.

**Cause.** A download outlasts an expiry, and by the first recheck the session only looks expired.

**Suggested fix, untried.** Check the session while the answer is awaited too.

**Test.** `TestAnEndedSessionGetsNoDownloadThoughItHasAlsoExpired`, expected to fail.
