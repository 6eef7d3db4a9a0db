# EV8: `plan put --home` deleted all of a plan's limits

**Found by** an outside test of plain use. A tenant on 20 a day then got 120.

**Cause.** `plan put` replaced the plan with the limits that it named, even if it named none.

**Fix.** With `--home` and no limits it keeps the plan's, and fails if they [change meanwhile](ev16d-apply-overwrites-an-edit.md). With neither, it rejects emptying a plan, unless it has `--stop-enforcing`. If it names some limits it replaces the plan as before, and warns of each limit or home that this drops.

**Tests.** `keep-enforcing.txtar` and `race-apply.txtar`.

**Cost.** `plan put` lists the plans first.
