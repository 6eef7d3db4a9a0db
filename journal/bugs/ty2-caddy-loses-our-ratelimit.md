# TY2: behind Caddy 2.6, a GET got the API's `RateLimit` twice, and not ours

**Fixed, and never released.**

**Found by** an outside test of the proxies.

**How it showed.** An API with a `RateLimit` of its own lost ours on each GET.

**Cause.** Our headers are set last, from the latest upstream answer that a handler saw. For a GET that had become the API's.

**Fix.** The gate's values are first copied to variables.

**Test.** The GET in `TestProxiesKeepTheAPIsOwnRateLimit` failed before.

**Cost.** None that we measured.
