# TB5: one stale cache outvoted four keepers

**Found by** an outside test of the fixes. A provider had withdrawn a key before its issuer was put, and one keeper's cache still served it. That key was allowed in every look, and the right one refused. Also, a key that was added and then withdrawn stayed allowed if only two keepers could reach the provider.

**Cause.** After the fix of EV12, any keeper could save a set that the log had never had. That retired the right set, which then needed every keeper. And a return to an earlier set waited 10 minutes, even if it only took keys away.

**Fix.** A keeper that did not see its address move to a new set needs most keepers to agree. One that saw a move which only takes keys away saves it at once (`jwks/history.go`).

**Test.** `TestNoKeeperAloneBringsBackAWithdrawnKey`.

**Cost.** If most keepers cannot reach the provider, and the rest all restarted across a rotation, it is followed 10 minutes late. A keeper whose caches take turns and send no `Age` can take a new key away until most keepers have fetched again.

**A cache that lasts.** One that sends no `Age`, and has a set from before the log's history, used to win once after 10 minutes. Now, while a set is disputed, keepers that still find it tell the log each minute, and the dissenter then needs most keepers
(`TestALastingStaleCacheDoesNotOutvoteKeepersThatUpholdTheSet`).

**What is left.** Before format 10 the log cannot count keepers, so such a cache wins at once, for up to 10 minutes. One that tells its `Age` is ignored there until it has asked the provider again. We did not run these cases on real processes.
`TestAStaleCacheBringsBackNoWithdrawnKeyBeforeFormat10` has both, and is expected to fail for the first.
