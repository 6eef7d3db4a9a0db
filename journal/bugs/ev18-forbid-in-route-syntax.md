# EV18: a forbid in a router's syntax misses in silence

Open.

**Found by** an outside test of everyday use.

**How it shows.** A forbid on `like "/v1/charges/{id}/refund"`, or on `== "/v1/charges/*/refund"`, is saved with no warning, and the refund gets 200. A limit with `{id}` does warn.

**Cause.** `mayMatchPath`, in policy/rules/warn.go, asks only whether such a path could exist.

**Suggested fix, not built.** Use `routeSyntax`, as limits do. The tester's case passed with a rough patch.

**Test.** `TestAForbidInARoutersSyntaxDoesNotMissInSilence`, expected to fail.
