# UG3: a deploy lifted a bucket's fence while its debtor was cut off

**Fixed, in format 10.** Earlier formats have no fence.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes.

**How it showed.** A shadow bucket of 100 counted 100 calls in a region that was cut off, and was enforced. It rightly allowed nothing. Once the other regions' gates had been replaced, with empty folders, it allowed 80 more: 7 of 7 buckets.

**Cause.** A gate that loads an old enforcement leaves it to the others to say whether the missing gates had answered. It took the word of any gate that had seen the edit, even one that was still waiting, and kept that for good. When the last of those had gone, nobody waited.

**Fix.** For a bucket, a gate goes only by another that has answered for the account itself, under the present roster (`anyClears`, in `custody/statements.go`). Otherwise it waits as a gate that saw the edit would.

The tester suggested that a new gate count as a witness if some gate has been missing since before the edit. We did not try that. By reading, it misses a debtor that no frame reaches and that falls silent later, which is the test's second case.

**Tests.** In `internal/quota/safety/bucketfence_test.go`. Both cases of `TestADeployDoesNotLiftABucketsFenceWhileItsDebtorIsSilent` overspent before the fix, as did 11 of the first 100 histories of `TestNoFaultsAfterABucketIsEnforcedLeaveItMoreThanACentralOne`.
The older adversary restarts too few gates after the edit to find it. On real processes the buckets now stay at 100.

**Cost.** The bucket stays shut through a deploy, as was promised. A gate that starts while a dead gate's worst case is being collected may take that on too.
