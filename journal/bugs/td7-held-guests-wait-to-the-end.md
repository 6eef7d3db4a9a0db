# TD7: at a front, a burst on a long limit waited its whole `waitMs`

**Found by** an outside test of the fix for [RC6](rc6-charged-and-denied.md), which had caused it.

**How it showed.** With `waitMs` of 1,000, the median call took 1.01 s at a front, and 0.2 to 0.4 s at a gate.

**Cause.** A gate sent back only as many held guests as its own balance covered. A long window's units wait at the broker until calls ask for them.

**Fix.** Unless the broker has said that the region is out of units, all that is left of the window counts. Guests are charged as before, so the bound is untouched.

**Test.** `TestTheHeldCallsThatFitIncludeThoseThatTheBrokerCanPayFor` failed before. On real processes a burst of 600 now takes about 0.5 s at either.

**Cost.** More guests may be sent back than there are units for, and be held again. We did not measure how many.
