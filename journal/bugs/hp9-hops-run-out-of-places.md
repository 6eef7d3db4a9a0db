# HP9: a burst from Envoy gets 503 in a healthy region

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** Of 1,000 calls at once over `ext_authz`, 562 got `quota_unavailable` at a front, or at a gate that does not count the subject. The charging gate passed them all.

**The cause.** Every hop takes one of the listener's places for waiting calls, and one tenant gets 438 of Envoy's (`Places.take`).

**The suggested fix, untried.** Give hops places of their own, or send the gathered charges and stop reading when places run short.

**The test.** `TestABurstThatHopsIsNotRefusedForWantOfPlaces`, in `internal/gate`, is expected to fail. Its control passes.
