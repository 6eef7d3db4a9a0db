# EV27: behind a balancer, Caddy tells the API another address

Fixed.

**Found by** an outside test of everyday use.

**How it showed.** With the steps of proxies.md, the gate judges the caller's address, and the API is told the balancer's. nginx and HAProxy tell it the caller's.

**Cause.** The steps set `trusted_proxies` only in `asking`, and not where the Caddyfile calls the API.

**Fix.** Only the gate knows which address of a list it judged, so its allow names it in `Tollgate-Address`, and Caddy gives the API that. The manual's steps are unchanged.

**Test.** `TestBehindABalancerTheAPIIsToldTheAddressThatWasJudged`. Envoy's config still tells the API the balancer's address.
