# C31: a bucket that is added while gates are stopping is not full

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed in format 9, and in format 10 for a bucket that is raised while no gate runs.** [Another page](../superseded/births.md) has the first fix.
By reading, a bucket still lacks the part of a gate that stops out of touch, if it is edited before an heir has taken that part (`AdoptFill`).
A bucket in a plan still [begins empty](uf5-plans-bucket-begins-empty.md) if it is edited while no gate runs.

A raise adds no units, and nobody kept the first burst, so a bucket that was raised before any gate had it began empty. Its toll now keeps the part of the burst that the first fill lacks (`KeepFirstFill`).
Filling it to the raised burst was tried first, and allowed 3,999 calls of a bucket that was made with 10. The next attempt also ran as a bucket was made, with a burst of zero, and so emptied every bucket that was made while no gate ran.
`TestABucketThatIsRaisedBeforeAnyGateRunsHasItsFirstBurst` shows the fix. `TestNoEditBeforeAnyGateRunsOverspendsABucket` found nothing in 4,000 histories, and 25 of 500 overspend if the fill does not shrink.

## Before format 9

In [the eighth audit](../audits/audit-8.md), buckets of 100 that gain a unit a day were added at each moment of a restart. Those added while no gate was running gave no call, and said `limit_reached`.
Those added while a region's gates stopped during a cut, or with their keeper dead, gave 80. No gate was killed.

**Found by** [the eighth audit](../audits/audit-8.md).

**The cause,** by reading. Each gate of the roster at a bucket's birth derives its own part of the first burst. A gate that stops before it has heard of the bucket never does, and an empty roster has no parts.
A stopping gate passes on the windows that it has not heard of (`grant/unopened.go`), but nothing does that for buckets. The units come back as the bucket refills, and no bound is passed.

**A fix was built, and taken out again, because it needs a new format.** It is commit eb7b0d60, and had two halves.

- When the first gates replaced an empty roster, the buckets that were born under that one were born again. That changes what an entry does to the ledger, so a keeper of an earlier build of format 8 would disagree with the others.
- The heir of a gate that stopped out of touch took its part of the burst of any bucket that it had not heard of. That is safe only if the stopping gate then starts such a bucket empty, which a gate of an earlier build of format 8 does not.
  With that rule taken out, the adversary overspent in 16 of 500 histories.

**What it showed.** With every node on that build, a bucket that was not edited meanwhile was full. The adversary found no overspend in 16,000 histories.
A second reader found none in 10,000 more, with gates that run unlisted or are killed, heirs that stop, and plans.
With real processes (the recorder's `sweeps`), 60 new buckets each gave their burst and no more, as all gates restarted, and as a region's gates restarted in a cut.
An edited bucket still lacked its units, since a raise must not fill it and nobody keeps the old terms.

**The tests.** `TestABucketThatIsAddedWhileNoGateRunsIsFull` is expected to fail after a stop, and so are the three tests in `internal/quota/safety/birth_test.go` whose names end in `IsFull`. The two adversaries there remain, and pass.
`TestABucketThatIsAddedJustAfterAStopIsFull` is expected to fail too: a plain stop is enough, and [C28's fix](c28-added-after-a-stop.md) covers only windows.
So is `TestABucketThatIsStagedDuringADeployIsFull`. No gate counts a large plan's new bucket until it is in force, so one that stops before then hands none of it over ([T12](t12-staged-limit.md)).

**The test of what is open.** `TestABucketThatIsAddedAndEditedWhileAGateStopsDuringACutIsFull`, in `internal/quota/safety`, is expected to fail: the bucket allows 49 calls of 100. The tests that the section above calls expected to fail now pass.
