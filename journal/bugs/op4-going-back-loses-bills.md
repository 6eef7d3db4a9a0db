# OP4: going back to 0.1.0 blocks the day's bill

**Open.**

**Found by** an outside test of the operator's tools.

**How it shows.** After `upgrade finish`, one tenant sent `Tollgate-Cost`. The cluster was restored with 0.1.0 and its `usage` folder. The day's bill was refused, and a write-off did not free it.

**Cause.** `AppendRow` begins a row that has units with a zero. 0.1.0 takes that for damage, and sets aside the sheet with every other tenant's rows.

**Suggested fix, untried.** Keep units in files that 0.1.0 passes over, or ship a command that converts the folder.

**Test.** `TestSheetsHaveNoRowThatTheFirstReleaseTakesForDamage`, in internal/keeper/archive, is expected to fail. It looks for such a row in a keeper's sheets, and does not run 0.1.0.
