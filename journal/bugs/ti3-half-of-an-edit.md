# TI3: `replay` repeated half of an edit in silence

**Fixed.**

**Found by** an outside test of upgrades and restores.

**How it showed.** A tenant that had renamed its permit got 403 for every call. One that had kept its limit when its plan was lowered lost it. An operator's takeover of a forbid was not repeated.

**Cause.** `replay` takes and never gives, and named only what might now allow more.

**Fix.** It also names a lost permit of a tenant from which it takes one, and a lost limit that stood in for a changed plan's. It repeats a takeover. A permit that moved between a tenant and all tenants is still not named.

**Test.** `TestHalfOfAnEditIsNotReplayedInSilence` and `TestAnOperatorTakesARuleOverAgain`.
