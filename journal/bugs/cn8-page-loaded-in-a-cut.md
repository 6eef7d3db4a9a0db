# CN8: a tenant's page that is loaded in a cut never recovers

**Fixed.**

**Found by** an outside test in a browser.

**How it showed.** It had no Suspend button after the cut had healed. A tenant's token was told that its role may not do this.

**Cause.** main.js asks `WhoAmI` once, and goes on with no role if that fails.

**Fix.** It asks each second until it is answered. A tenant's page then reloads, and an operator's gains its buttons.

**Test.** `TestATenantsPageThatIsLoadedInACutRecovers`, in internal/keeper/console.
