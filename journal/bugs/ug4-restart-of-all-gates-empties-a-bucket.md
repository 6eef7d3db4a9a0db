# UG4: after a crash, a restart of all gates empties a bucket that was once a shadow

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It only refuses calls. The fix that we tried let a bucket be overspent.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes.

**How it shows.** Unused shadow buckets of 100 were enforced. Later a gate was killed and came back, and then all gates were stopped and started. The buckets allowed nothing, in 7 of 7 cases, until they refilled.
It takes an enforcement within the bucket's fill time, and a crash within the hour. A rolling restart does no harm.

**Cause.** Only gates remember that a fence has opened. Once all have gone, the new ones must assume that the dead gate never paid its debt.

**What failed.** We counted only the gates that had left within 15 s of the enforcement, as the tester suggested. That cured it in simulation.
But a debtor that is cut off from the other gates owes for as long as the cut lasts. One that died 20 s after the edit, as the others stopped, let a bucket with 20 calls left allow 33 at the first gate alone.
A cure needs a record in the log that the fence has opened.

**Tests.** In `internal/quota/safety`, `TestRestartingAllGatesAfterACrashDoesNotEmptyABucketWhoseFenceHadOpened` is expected to fail.
`TestRestartingAllGatesDoesNotForgiveADebtorThatDiedLongAfterABucketWasEnforced` fails with that fix.
