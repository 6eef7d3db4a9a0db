# CN7: the console draws buckets and subjects' limits as plain windows

**Fixed.**

**Found by** an outside test in a browser.

**How it showed.** "Where the units are" showed 0 spent of 25 after a key had spent 25. A bucket of 20 showed as a window of 60.

**Cause.** `tally` in quota.js ignores `per`, `burst` and `inBucket`.

**Fix.** It says of those two kinds what `tollgate quota` says, and draws no window for them.

**Test.** `TestWhereTheUnitsAreTakesNoOtherLimitForAPlainWindow`, in internal/keeper/console.
