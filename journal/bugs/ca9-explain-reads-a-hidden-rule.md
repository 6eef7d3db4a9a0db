# CA9: `Explain` tells whom a hidden rule names

**Fixed,** in every format.

**Found by** an outside test of callers.

**How it showed.** A tenant's token picked, out of six guesses, the subject that a hidden rule for all tenants names.

**Cause, as the code then stood.** It may put a key with a subject's id. `Explain` passes that to `DecideAs`, and `opSubject` compares only the id.

**Fix.** A test of a subject matches only a JWT, or a subject in `rule test`.

**Test.** `TestExplainDoesNotTellWhomAHiddenRuleNames`.
