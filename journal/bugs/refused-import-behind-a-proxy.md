# Behind a proxy written in Go, a refused import waited out its timeout

**Fixed.**

**Found by** [a test that failed by chance](tests-that-fail-by-chance.md).

**How it showed.** `key import` said only that its outcome was unknown.

**Cause.** Go's reverse proxy does not pass on the end of an answer while it is reading the request, and the command sent no more until it had an answer.

**Fix.** For every 2 s that an answer is late, the command sends a request with no keys, and skips the answer to that. Older keepers take these too.

**Test.** `TestARefusalOfAnImportPassesGosProxy`.

**Cost.** Such a refusal takes 2 s.
