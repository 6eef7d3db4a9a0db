# EV16c: behind a balancer, every caller is on the private network

Open.

**Found by** an outside test of everyday use.

**How it shows.** A caller from the internet passes a permit for the private network at the gate's proxy, and nothing warns.

**Cause.** Without `trusted_proxies`, `Request.Direct` judges the balancer's address, and ignores `X-Forwarded-For` in silence.

**Suggested fix, untried.** Warn of a rule on addresses while no gate trusts a proxy.

**Test.** `TestABalancerDoesNotMakeEveryCallerPrivateInSilence`, expected to fail.
