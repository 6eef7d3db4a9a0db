# EV18: a forbid in a router's syntax misses in silence

**Fixed,** in every format.

**Found by** an outside test of everyday use.

**How it showed.** A forbid on `like "/v1/charges/{id}/refund"`, or on `== "/v1/charges/*/refund"`, is saved with no warning, and the refund gets 200. A limit with `{id}` does warn.

**Cause, as the code then stood.** `mayMatchPath`, in policy/rules/warn.go, asks only whether such a path could exist.

**Fix.** A new forbid with such a path is refused, and the error says how to write it. A permit gets a warning. A saved rule keeps its meaning, and `rule check` names it.
The test is narrower than the one for limits, which only warns: real paths such as `/jobs/7:cancel` and `/Products(7)` pass.

**Tests.** `TestAForbidInARoutersSyntaxDoesNotMissInSilence` and `TestANewForbidInARoutersSyntaxIsFound`.

**Cost.** `apply` refuses a file with such a forbid until it is rewritten, [unless it is saved already](tl4-saved-forbid-blocks-apply.md).
