# CN7: the console draws buckets and subjects' limits as plain windows

**Open.**

**Found by** an outside test in a browser.

**How it shows.** "Where the units are" showed 0 spent of 25 after a key had spent 25. A bucket of 20 showed as a window of 60.

**Cause.** `tally` in quota.js ignores `per`, `burst` and `inBucket`.

**Suggested fix, untried.** Say what `tollgate quota` says.

**Test.** `TestWhereTheUnitsAreTakesNoOtherLimitForAPlainWindow`, in internal/keeper/console, is expected to fail.
