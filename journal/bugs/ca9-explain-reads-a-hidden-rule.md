# CA9: `Explain` tells whom a hidden rule names

Open.

**Found by** an outside test of callers.

**How it shows.** A tenant's token picked, out of six guesses, the subject that a hidden rule for all tenants names.

**Cause.** It may put a key with a subject's id. `Explain` passes that to `DecideAs`, and `opSubject` compares only the id.

**Suggested fix, untried.** Let a test of a subject match only a JWT, or `rule test`.

**Test.** `TestExplainDoesNotTellWhomAHiddenRuleNames`, expected to fail.
