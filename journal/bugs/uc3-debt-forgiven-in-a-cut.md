# UC3: a shadow bucket's debt is forgiven while gates cannot reach each other

**Open.**

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md).

**How it shows.** No gate could dial one region's gates for 9 s, though none was stale. Enforced after the heal, 10 of 16 buckets of 100 allowed 119. Before UA3's fix such buckets allowed up to 181 with no fault, so that fix stays.

**Cause, by reading.** `ReviewDebt` takes five seconds of asking that brings nothing for an empty bucket, unless a lease or the roster shows a gate out of reach. Neither shows a dead link.

**Suggested fix, untried.** Forgive only after a count that every gate has answered.

**Test.** None shows the cut. `TestWhatAShadowBucketHasJustCountedStaysSpent` shows the same harm, and is expected to fail.
