# A starved HAProxy gave gates a caller's wait twice

**Fixed.**

**Found by** CI, in which `TestProxiesGiveAllGatesOneWaitBetweenThem` failed now and then.

**How it showed.** Gates were given 302 ms of a `Tollgate-Max-Wait` of 200. With the test and HAProxy stopped for half of the time, in bursts of about 150 ms, it failed in 15 runs of 60.

**Cause.** The script timed each gate by HAProxy's clock, which takes a long stall for a step of the system's clock, and leaves it out. So a gate that had waited in full seemed to have left some of the wait.

**Fix.** A gate that says `version_ahead` or `session_ahead` counts as having used all of the wait, through SPOE as over HTTP. The same runs then passed 60 times of 60.
Caddy went by the reason already, but knew only `version_ahead`, so it gave each gate the whole wait for a session. It now knows both.
Other 503s are now timed by the system's clock alone. One through SPOE had begun on that clock and ended on HAProxy's, so after a stall it counted for nothing.

**What failed.** The first fix, in 9f5017e8, mended only the script's own requests, and was made by reading. The first try goes through SPOE, so the test failed again in the same way. Stalling HAProxy on purpose would have shown that in a minute.

**Test.** `TestProxiesTellASpentWaitByItsReason` has gates answer at once, so it fails without the fix on any machine. `TestAStallOfHAProxyGivesNoLaterCallMoreWait` showed the mix of clocks in only one run of five before its fix.

**Cost.** A gate with no place left for a waiting call gives those reasons at once. The next gate then waits only its usual 5 ms, and the caller may have to retry.
