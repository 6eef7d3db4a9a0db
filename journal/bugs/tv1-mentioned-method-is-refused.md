# TV1: a POST that only mentions a method is refused

**Fixed.**

**Found by** an outside test of [the fix for a method in a body](method-in-a-body.md).

**How it shows.** JSON that held a URL with `_method=DELETE` got 403 under a forbid on `DELETE`, at the gate's proxy and the Go middleware.

**Cause.** The search read words anywhere, in values and files too.

**Fix.** The finder reads fields: those of a form, the parts of a multipart form, and the members of the outermost JSON object.
It has readers of its own, since a body must be judged as it passes, and the standard parsers stop at faults that PHP and Rack pass over.

**Tests.** `TestAMentionOfAMethodIsNoField`, and `FuzzMethodFinder`, which compares it with the standard parsers.

**What is left.** A body that servers read in different ways is decided for each reading. That is so if it has two boundaries, or is JSON with comments.
