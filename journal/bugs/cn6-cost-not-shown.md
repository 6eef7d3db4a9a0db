# CN6: the console leaves out a limit's cost

**Open.**

**Found by** an outside test in a browser.

**How it shows.** A limit with `--cost 5` showed as 100 a day, though 20 calls pass.

**Cause.** `terms` in policy.js ignores the cost.

**Suggested fix, untried.** Say "5 a call", as `limit list` does.

**Test.** `TestALimitShowsItsCost`, in internal/keeper/console, is expected to fail.
