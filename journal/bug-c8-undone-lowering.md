# C8: a bucket passed its bound after a lowering that a gate never saw

**Fixed.** A second reader of the fixes to buckets found it, in virtual time.

**How it showed.** A bucket's rate went from 10 to 1 for a minute, and back to 10. A gate that was out of touch meanwhile then took a snapshot, and allowed 3,130 calls where the bucket had gained at most 2,630.

**Cause.** The gate found the terms as it had left them, and credited every window that it had missed at the high rate.

**Fix.** If a snapshot has another edition of the bucket, a gate that has missed windows starts it empty, as it already did when the terms differed (`editBucket`). Format 7 has no editions, so there it does that after every snapshot.

**Test.** `TestAGateIsNotCreditedForALoweringThatItMissedAndThatWasUndone`, in both formats. The adversary did not see it, because its judge allows the highest rate for the whole of a span that has an edit in it. That judge is unchanged.

**Cost.** Such a gate loses its part of the bucket until that refills. Nobody else has tried to break this fix.
