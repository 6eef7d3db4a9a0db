# EV27: behind a balancer, Caddy tells the API another address

Open.

**Found by** an outside test of everyday use.

**How it shows.** With the steps of proxies.md, the gate judges the caller's address, and the API is told the balancer's. nginx and HAProxy tell it the caller's.

**Cause.** The steps set `trusted_proxies` only in `asking`, and not where the Caddyfile calls the API.

**Suggested fix, untried.** Work the caller's address out once, and send it to both.

**Test.** `TestBehindABalancerTheAPIIsToldTheAddressThatWasJudged`, expected to fail. It follows those steps, and must change with them.
