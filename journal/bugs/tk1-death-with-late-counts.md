# TK1: a gate died with a front's late counts, and the month passed its limit

**Fixed.**

**Found by** an outside test of [RC4's fix](rc4-shadows-dropped-counts.md), on real processes.

**How it showed.** A long shadow was enforced while a front owed its counts. The gate was killed as it took them, and the window ended at 31,352 of 31,000.

**Cause.** Regions settle an enforcement before the late counts come, and settle it again only once those are paid. A gate that died in between was taken to have reported all that it had counted.

**Fix.** `LacksCount` is true of any gate for as long as the window awaits arrears.

**Test.** `TestAGateThatDiesWithLateCountsClosesTheWindow` failed first.

**Cost.** Any gate's death during that wait closes the window until it is reopened, as one before the enforcement does.
