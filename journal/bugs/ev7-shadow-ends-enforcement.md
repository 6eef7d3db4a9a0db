# EV7: trying a stricter limit in shadow lifted the one in force

**Found by** an outside test of plain use. A shadow of 10 a day let 100 calls past a plan's 20, and a shadow rule turned a 403 into 200. Neither edit warned.

**Cause.** A name holds one rule or limit, and nothing compared a shadow with what it replaced.

**Fix.** `rule put`, `limit put` and `plan put` reject that without `--stop-enforcing`. So does `apply`, for a new shadow that hides a limit of the tenant's plan, which its difference does not show.
The API still takes such an edit, since programs use it to stop enforcing. It warns, also when a tenant moves to a plan whose limit its own shadow hides.

**Test.** `keep-enforcing.txtar`.

**Cost.** These commands read before they put a shadow or a plan. If somebody enforces the same name in between, there is only the warning.
