# TQ1: behind Caddy 2.6, half of a GET's answer looked whole

**Fixed, and never released.**

**Found by** an outside test of the clients and proxies, on real processes.

**What was seen.** The API died after 100 of 200 bytes, and the client got a whole answer of 100.

**Cause.** The config deleted its own stand-in `Content-Length`. Caddy defers a deletion, so the API's went too.

**Fix.** An answer with a length has that put in the stand-in's place.

**Test.** `TestHalfOfASizedAnswerDoesNotLookWholeBehindCaddy`, which fails without the fix.
