# TD4: a limit that was put back allowed nothing, after a lowering and a gate's death

**Found by** an outside test of the [fences](../superseded/fences.md), which had caused it.

**How it showed.** A limit of 1,000 was lowered to 800. An idle gate was killed 25 s later, and the limit was deleted and put back. The tenant got 0, where its controls got 720.

**Cause.** The log marks every limit that is put back as tightened. Gates made a new fence, and waited for the dead gate's answer.

**Fix.** A gate compares the terms that it had with the new ones. An edit that neither lowers nor enforces makes no debts, so the earlier answers stand.
The same goes for a raise that undoes a part of a lowering. A later lowering no longer revives the doubt about a shadow that all had answered for.

**Tests.** `TestALimitThatIsPutBackAfterALoweringAndACrashLosesOnlyThatGatesUnits` and `TestALoweringDoesNotReviveTheDoubtAboutAShadowThatAllHaveAnsweredFor` failed before.
On real processes the tenant now gets 720.

**Not chosen.** The log cannot leave the mark out, since a staged account's terms say nothing of its plan's other tenants.

**Cost.** None that we know of.
