# TP1: `limit_reached` is taken back as a window of a few seconds is lowered

**Open.** No limit is exceeded.

**Found by** an outside check of recorded calls against the promises.

**How it shows.** With no fault, a client called one region's two gates in turn while its limit of 2 s or 4 s was lowered and raised. A call was allowed 20 to 40 ms after `limit_reached`, in the same window and version. That befell 1 of 12 tenants in each of two runs, and none of 6 that were not edited.

**Cause.** Not traced. `othersMayPay` holds that answer back only for a window that a fence covers, and these may lie outside it.

**Fix and test.** None yet.
