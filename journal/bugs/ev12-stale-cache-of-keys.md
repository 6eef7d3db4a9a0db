# EV12: one stale cache brought a withdrawn signing key back, again and again

**Found by** an outside test on five regions, in which one keeper's cache went on serving the old set. The old key came back about 10 times in 45 s, and the new key's tokens then got 401.

**Cause.** Each keeper saved whatever differed from the log, so the last to fetch won.

**Fix.** The log keeps fingerprints of an issuer's replaced sets and withdrawn keys. A keeper that [saw the move](tb5-stale-cache-outvotes.md) may save a set that is new. One that goes back is only a vote (`jwks/history.go`, `store/keysets.go`):

| The keeper that finds it | It needs |
|---|---|
| Has seen its address move to that set from the present one, or has been served it for 10 minutes | Most keepers |
| Has not, or has an answer whose `Age` shows it to be older than the present set | Every keeper |
| Saw the move, and the set only takes keys away | No other |

**What we rejected.** If a withdrawn key could never return, a cache that lacks the new key would ban it for good. A plain majority fails at the start of a rotation, when most caches are still behind. `Age` alone fails with a cache that sends none.

**Before format 10** the log cannot count votes. A keeper goes by what it has seen since it started, and goes back alone in the first and last rows. So a stale cache still wins after a restart, or after 10 minutes with no `Age`.

**Tests.** `TestNoKeeperAloneBringsBackAWithdrawnKey` and `TestASetThatGoesBackNeedsItsWitnessesAtOnce`.

**Cost.** A provider that really goes back is followed up to two fetches later. If most keepers cannot reach it, an operator must delete the issuer and put it again. Each fetch of a keeper that disagrees is an entry in the log.
