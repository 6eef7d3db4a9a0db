# EV16c: behind a balancer, every caller is on the private network

Fixed at the gate's proxy, from format 10. Before that, gates of two releases would answer differently.

**Found by** an outside test of everyday use.

**How it showed.** A caller from the internet passes a permit for the private network at the gate's proxy, and nothing warns.

**Cause.** Without `trusted_proxies`, `Request.Direct` judges the balancer's address, and ignores `X-Forwarded-For` in silence.

**Fix.** If a private peer that is not trusted names a public address in `X-Forwarded-For`, the call is first judged with that address, at no charge. If the rules refuse it, and would allow the peer's, the call gets a 400 that names `trusted_proxies`.
So the claim can only refuse. A public peer's claim is ignored as before, since a company's outbound proxy makes one.

**What is left.** A balancer that has a public address, or sends no such header, cannot be told from a caller. Other proxies must still be told of their balancer.

**Test.** `TestABalancerDoesNotMakeEveryCallerPrivateInSilence`.

**The test of what is open.** `TestABalancerWithAnotherHeaderMakesNoCallerPrivate`, in `internal/gate/front`, is expected to fail. Its balancer names the caller only in `Forwarded`.
