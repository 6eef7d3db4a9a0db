# TN7: an ended session gets a whole download if it also expires

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** A session was ended during a call, and its time ran out before the answer began. The gate's proxy passed all 800,000 bytes.

**Cause.** A download outlasts an expiry, and by the first recheck the session only looks expired.

**Fix.** A download's session is looked up until the gate has seen that it merely expired. A timer for each call with a session looks 3 s after the expiry, when any end has arrived and the session is not yet forgotten (`gate/lapse.go`).

**Tests.** `TestAnEndedSessionGetsNoDownloadThoughItHasAlsoExpired` failed before. `TestADownloadMayBeginAfterItsSessionIsForgotten` guards the other side.

**Cost.** A timer and a copy of the credentials for each proxied call with a session. A gate that is stale from 3 s to 10 s after the expiry cuts the download.
