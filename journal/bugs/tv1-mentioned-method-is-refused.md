# TV1: a POST that only mentions a method is refused

**Open.**

**Found by** an outside test of [the fix for a method in a body](method-in-a-body.md).

**How it shows.** JSON that held a URL with `_method=DELETE` got 403 under a forbid on `DELETE`, at the gate's proxy and the Go middleware.

**Cause.** The search reads values and files too.

**Fix and test.** None yet.
