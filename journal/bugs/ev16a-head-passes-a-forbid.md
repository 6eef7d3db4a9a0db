# EV16a: `HEAD` passes a forbid on `GET`

**Fixed,** from format 10.

**Found by** an outside test of everyday use.

**How it showed.** `HEAD` reaches the API past a forbid on `GET`, and most servers run the same handler for it. The edit warns.

**Cause, as the code then stood.** Rules take them for two actions, and `warning`, in policy/rules/warn.go, only warns.

**Fix.** The compiler knows of each test in a forbid whether it makes the rule match or lets a call through (`rules/spelling.go`). The first kind is true of every [spelling](../../docs/rules.md#spellings):
`HEAD` for `GET`, `_method` in a query, any case, a last slash and an extension. The second kind stays exact. The index goes by the path in one case.
Every update now carries the cluster's format, so all gates, their copies on disk and `explain` change their reading at one version.

**What else was considered.** Judging the call once for each spelling is simpler, but `forbid unless path == "/open"` would then refuse `/open` for being also `/open/`. Normalising the path would widen permits.

**Tests.** `TestHEADDoesNotPassAForbidOnGET`, and `TestAForbidHoldsInEverySpellingAndNothingThatAllowsIsWider` in both formats.

**Cost.** An API that tells spellings apart loses calls until its forbid exempts them: one on `/report` now refuses `/report.pdf`. Every path is scanned once more, as is the query of a `POST`. We did not measure that.

**What is left.** [A body's `_method`](method-in-a-body.md) and [limits](spelling-escapes-a-limit.md) have pages of their own. An exception for `/charges/*` covers `/charges/`, which some servers take for `/charges`.
