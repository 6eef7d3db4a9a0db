# UC3: a shadow bucket's debt is forgiven while gates cannot reach each other

**Fixed.**

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md).

**How it shows.** No gate could dial one region's gates for 9 s, though none was stale. Enforced after the heal, 10 of 16 buckets of 100 allowed 119. Before UA3's fix such buckets allowed up to 181 with no fault, so that fix stays.

**Cause.** A gate took five seconds of asking that brought nothing for an empty bucket, unless a lease or the roster showed a gate out of reach. Neither shows a dead link.
Calls that came over a second into the debt counted as over, and were not owed at all.

**Fix.** A gate owes those calls too, and forgives a debt only after a count that every gate has answered (`custody/bucketdebts.go`). [UA3](ua3-enforced-shadow-bucket-forgets.md#the-second-fix) has the whole rule, the figures and the cost.

**Tests.** `TestAShadowBucketsDebtOutlastsACutBetweenGates` and `TestCallsThatAShadowBucketTookForOverInACutStaySpent`, in `internal/quota/safety`, failed before the fix.
