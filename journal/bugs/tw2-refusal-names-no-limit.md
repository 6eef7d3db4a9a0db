# TW2: a 429 had no `RateLimit`, and `why` blamed sessions

**Fixed, and never released.**

**Found by** an outside record of requests, checked against every promise.

**How it showed.** A shadow with `per` was enforced while a paused front owed it counts. All 12 refusals lacked their headers, and `why` spoke of too many sessions.

**Cause.** The gate refused such a call with a bill that had no lines, and a 429 with no limit is otherwise a refused session.

**Fix.** The bill has a line, with nothing remaining, for each limit that waits for counts.

**Test.** `TestAnEnforcedShadowLeavesRoomForWhatIsOwed`. On real processes all 12 then had their headers.

**Cost.** None that we know of.
