# TE4: one keeper's stale cache took a new signing key away

**Fixed in part.** Five keepers saw a key added. One then got the old set from a cache with no `Age`, and good tokens got 401 half of the time, without end.

**Found by** an outside test of the fixes.

**The cause.** [TB5's fix](tb5-stale-cache-outvotes.md) lets a keeper that saw a withdrawal save it alone. It did so again each time the others put the key back.

**The fix.** A keeper does that once. If the others have copies whose `Age` is from before that withdrawal, the key stays out until their caches refresh. A true withdrawal behind four old caches gives every keeper just the same answers, so no rule can pass both, and we refuse.

**The test.** `TestAKeeperAloneWithdrawsAKeyOnlyOnce`. On real processes 7 of 530 calls then got 401, which we did not trace. Behind caches with an `Age` all did, so the tester's script still fails.

**The cost.** If most keepers have stale caches that send no `Age`, a withdrawn new key works until those expire.

**The test of what is open.** `TestOneKeepersCacheTakesNoNewKeyAway`, in `internal/keeper/jwks`, is expected to fail.
