# UG2: a gate that fell silent before a shadow bucket was made shut it once it was enforced

**Fixed.**

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes.

**How it showed.** A gate was paused. 25 s later a shadow bucket of 100 was made, and then enforced. It allowed nothing in 40 s, where a window allowed 100.

**Cause.** The fence passed over gates that had died before the bucket was made, but waited for any that was silent.

**Fix.** Both go by the bucket's birth (`owesBucketForOthers`).

**A wrong turn.** We took the fix out once. In simulation the silent gate came back, counted 100 calls and left again before the log had listed it, and the bucket was overspent.
A real gate that the roster lacks allows a shadow's call only once the log has its notice of arrears, and the fence waits for that. With the notice, the simulation keeps the bound.

**Tests.** `TestAGateThatFellSilentBeforeAShadowBucketWasMadeDoesNotShutIt`, in `internal/quota/safety`, failed first. `TestAShadowBucketWaitsForASilentGateThatWasBackTooBrieflyToBeListed` is the wrong turn.

**What is left, by reading.** No count forgives a debt while any gate is silent. So a shadow that was over stays shut once it is enforced, until its refill has paid or that gate returns.
