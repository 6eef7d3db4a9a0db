# CN6: the console leaves out a limit's cost

**Fixed.**

**Found by** an outside test in a browser.

**How it showed.** A limit with `--cost 5` showed as 100 a day, though 20 calls pass.

**Cause.** `terms` in policy.js ignores the cost.

**Fix.** One function writes all of a limit's terms, so Why and Explain now show the cost, the method and the path too.

**Test.** `TestALimitShowsItsCost`, in internal/keeper/console.
