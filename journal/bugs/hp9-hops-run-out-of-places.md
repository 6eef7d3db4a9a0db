# HP9: a burst from Envoy gets 503 in a healthy region

**Fixed.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** Of 1,000 calls at once over `ext_authz`, 562 got `quota_unavailable` at a front, or at a gate that does not count the subject. The charging gate passed them all.

**The cause.** Every hop takes one of the listener's places for waiting calls, and one tenant gets 438 of Envoy's (`Places.take`).

**The fix.** Hops have places of their own, of which one tenant may have as many as the listener has for all other waits. That is 1,094 of Envoy's calls.

**The test.** `TestABurstThatHopsIsNotRefusedForWantOfPlaces`.

**The cost.** More calls can wait at once, and so take memory. A tenant with more hops than that unanswered at one moment still gets 503 for the rest.
