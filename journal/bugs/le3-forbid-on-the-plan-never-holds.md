# LE3: a forbid on the plan is never enforced

Open.

**Found by** an outside test that followed earlier leads.

**How it shows.** A rule on `principal.plan` is applied at a keeper of 0.1.0, which warns once. After the upgrade, `rule test` passes, `apply` has nothing to change, `rule check` finds nothing, and the call is allowed.

**Cause.** The rule was saved without `reads_plan`, so gates compile it with no plan. `State.rules`, in cli/manifest/diff.go, compares only the text.

**Suggested fix, untried.** Have `apply` put a rule again if its `reads_plan` is not what `rules.Check` says. Have `rule check` and `upgrade finish` name such rules.

**Test.** `TestARuleOnThePlanThatAnOldKeeperSavedIsPutAgain`, expected to fail.
