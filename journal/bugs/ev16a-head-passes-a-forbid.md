# EV16a: `HEAD` passes a forbid on `GET`

Open.

**Found by** an outside test of everyday use.

**How it shows.** `HEAD` reaches the API past a forbid on `GET`, and most servers run the same handler for it. The edit warns.

**Cause.** Rules take them for two actions, and `warning`, in policy/rules/warn.go, only warns.

**Suggested fix, untried.** Judge `HEAD` as `GET` too, or reject the rule.

**Test.** `TestHEADDoesNotPassAForbidOnGET`, expected to fail.
