# TY1: behind Caddy 2.6, an API that compresses got 502

**Fixed, and never released.**

**Found by** an outside test of the proxies.

**How it showed.** Plain `curl` got 502 from an API that always sends a length, after the call had run.

**Cause.** Caddy asked for gzip by itself, unpacked the answer and dropped its length. Our config [refuses answers that have none](px5-cut-answer-looks-whole.md).

**Fix.** The transport to the API has `compression off`.

**Test.** `TestProxiesAskForNoCompressionThatTheClientDidNot` failed before.

**Cost.** An answer crosses from the API uncompressed unless the client asked otherwise.
