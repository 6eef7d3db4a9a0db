# C8: a bucket passed its bound after a lowering that a gate never saw

**Fixed.** A second reader of the fixes to buckets found it, in virtual time.

**Found by** a second reader of the fixes to buckets.

**How it showed.** A bucket's rate went from 10 to 1 for a minute, and back to 10. A gate that was out of touch meanwhile then took a snapshot, and allowed 3,130 calls where the bucket had gained at most 2,630.

**Cause.** The gate found the terms as it had left them, and credited every window that it had missed at the high rate.

**Fix.** If a snapshot has another edition of the bucket, a gate that has missed windows is credited with none of them, as when the terms differ (`editBucket`). Format 7 has no editions, so there it does that after every snapshot.

**Test.** `TestAGateIsNotCreditedForALoweringThatItMissedAndThatWasUndone`, in both formats. The adversary did not see it, because its judge allowed the highest rate for the whole of a span that has an edit in it.

**Cost.** Such a gate loses the refill that it missed. It keeps what it had, less [the toll](k3-q10-surplus.md), except in format 7.

**Another reader broke the fix in two ways, and both are mended.**

- If the edits were made in format 7 and the snapshot came in format 8, it showed no edition, and the gate allowed 7,069 calls in a span that had about 4,400. A gate now goes by the format that it knew before the snapshot.
  `TestAGateIsNotCreditedForALoweringThatItMissedBeforeTheFormatWasRaised` shows it.
- A gate that was dealt a bucket's first window, and heard of the bucket only over four minutes after an edit, started its part full by the new terms. A burst of 10 that was raised to 4,000 allowed 2,330 calls where it had about 315.
  Such a gate is now credited only from four minutes after the last edit. `TestAGateThatMissedABucketsBirthIsNotCreditedByLaterTerms` shows it.

**The judge did hide overspending, and is stricter now.** A span may have the burst that it began with, and each moment's refill at the rate of that moment. Only the two seconds of margin go by the highest rate. A span also begins at each edit.
The old judge passes both histories above.

**A third reader found one more way, which is fixed.** A gate that loaded just after a burst was lowered from 1,000 to 300 borrowed room from a gate that had not heard, and the bucket allowed 392 calls at once.
A gate that sees an edit borrows no room for 3 s, but this one had never known the old burst. It now does the same. `TestAGateThatLoadsJustAfterALoweringBorrowsNoRoomOfTheOldBurst` shows it.
The audit's judge of buckets now has the stricter rule too.
