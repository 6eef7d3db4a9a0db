# TG3: after a lowering, `limit_reached` was said and then taken back

**Fixed, for windows of 5 s to under an hour,** which are those whose lowerings are fenced. Shorter ones are [TP1](tp1-reached-taken-back-in-a-lowering.md).

**Found by** an outside check of clients' records against the promises.

**How it showed.** A tenant had spent 700, and its limit was lowered to 600. Its one client got `limit_reached`, and then about 25 allows from the region's other gate. It took no fault.

**Cause.** A lowering has 5 s to hold, and a gate with units goes on allowing until its fence closes. Meanwhile a gate with none already went by the new limit.

**Fix.** Until every gate's fence must have closed, a gate that knows the window to be spent says `share_empty` (`othersMayPay`). It also stops spending its own units then.

**Test.** `TestLimitReachedIsFinalJustAfterALowering` failed first.

**Cost.** For about 5 s after a lowering, a tenant that has spent the new limit may be told to retry.
