# CN5: a tenant's page hides forfeited units

**Open.**

**Found by** an outside test in a browser.

**How it shows.** After every node was killed, it showed 4 spent of 1,000 while every gate said `limit_reached`. `tollgate quota` showed 996 forfeited.

**Cause.** `limitRow` in tenant.js shows only what is spent.

**Suggested fix, untried.** Show forfeited and unreachable units too.

**Test.** `TestATenantsLimitShowsWhatIsForfeited`, in internal/keeper/console, is expected to fail.
