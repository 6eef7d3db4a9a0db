# CN8: a tenant's page that is loaded in a cut never recovers

**Open.**

**Found by** an outside test in a browser.

**How it shows.** It had no Suspend button after the cut had healed. A tenant's token was told that its role may not do this.

**Cause.** main.js asks `WhoAmI` once, and goes on with no role if that fails.

**Suggested fix, untried.** Ask again until it is answered.

**Test.** `TestATenantsPageThatIsLoadedInACutRecovers`, in internal/keeper/console, is expected to fail.
