# LE3: a forbid on the plan is never enforced

**Fixed.**

**Found by** an outside test that followed earlier leads.

**How it showed.** A rule on `principal.plan` is applied at a keeper of 0.1.0, which warns once. After the upgrade, `rule test` passes, `apply` has nothing to change, `rule check` finds nothing, and the call is allowed.

**Cause, as the code then stood.** The rule was saved without `reads_plan`, so gates compile it with no plan. `State.rules`, in cli/manifest/diff.go, compares only the text.

**Fix.** `apply` puts such a rule again, and `rule check` names it. We did not change its meaning at the upgrade, since a permit that never held would begin to allow.

**Test.** `TestARuleOnThePlanThatAnOldKeeperSavedIsPutAgain`.
