# CN5: a tenant's page hides forfeited units

**Fixed.**

**Found by** an outside test in a browser.

**How it showed.** After every node was killed, it showed 4 spent of 1,000 while every gate said `limit_reached`. `tollgate quota` showed 996 forfeited.

**Cause.** `limitRow` in tenant.js shows only what is spent.

**Fix.** The row and its bar show forfeited and unreachable units too. So does "Where the units are".

**Test.** `TestATenantsLimitShowsWhatIsForfeited`, in internal/keeper/console.
