# TE5: before `upgrade finish`, keepers ignored a rotation that all of them saw

**Fixed, and never released.** A provider replaced its key while the cluster was down, and its cache sent an `Age`. The withdrawn key went on getting 200, and the new one 401.

**Found by** an outside test of the fixes.

**The cause.** [TB5's fix](tb5-stale-cache-outvotes.md) left any cached set to a keeper that had seen it arrive, since format 9 cannot count keepers.

**The fix.** A copy is doubted only if it is older than the log's set, whose time is in the audit trail.

**The test.** `TestOnlyACopyFromBeforeTheLogsSetIsHearsay`. On real processes the answers are now right.

**The cost.** A keeper reads one audit record for each issuer whenever it lists them to fetch keys.
