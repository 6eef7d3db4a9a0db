# UG5: while a gate was silent or older, each shadow bucket that had been over was counted every 3 s

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Eased, and not cured:** the counts now come every 24 s, but each debt still costs some CPU.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes.

**How it showed.** 10,000 tenants each passed a shadow bucket once, with one gate paused or of 0.2.0. With no more calls, nine gates used 0.32 to 0.36 cores, against 0.08 when idle.

**Cause.** A count forgives nothing unless every gate answers and none is silent, and the debtor tried again at a fixed pace.

**Fix.** The pause doubles, up to 24 s, while counts are stuck in that way (`settleBucket`). It is 3 s again once the roster changes or the gate's balance falls further. An enforced bucket never pauses.
The counts do not stop, since they also find the units that pay a debt.

**Test.** `TestCountsOfAShadowBucketThatCannotEndGrowRare`, in `internal/quota/safety`. A bystander was sent 74 and 54 frames in two minutes before the fix, and 9 or 10 after.

**What is left.** On real processes, with one gate paused, the gates now used 0.23 to 0.25 cores, in one run on a busy machine. By reading, that is each debt's timer, which fires every 0.3 s. No test shows that part.

**Cost.** After a cut between gates that left the roster as it was, a shadow's debt can stand for 24 s more. A bucket that is enforced by then is charged all of it.
