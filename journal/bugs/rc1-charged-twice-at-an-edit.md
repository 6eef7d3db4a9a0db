# RC1: an edit had a front's waiting calls charged twice

**Fixed.** HP4 is the same bug.

**Found by** an outside check of clients' records against the promises, and by an outside test of the hop.

**How it showed.** A limit of 400 a day was put again, unchanged, while a burst waited at a front. `limit_reached` then came after 246 to 399 calls.

**Cause.** The sender decided a call again after any late receipt. If one of its limits had been edited meanwhile, it threw the paid receipt away and sent a new charge.
Whether a call could still be charged followed from its reason, its bill's outcome and four flags, which were tested in six files.
By reading, that also let a call with costly rules be charged again after its receipt was lost.

**Fix.** The rule is that a call is paid for at most once, and only just after it was decided. One that is paid for, or may have been, is allowed or gets 503 (`gate/receipt.go`).

- A paid receipt stands under the lease that decided the call, and the answer names that version.
- If that lease has run out, the call is decided again. It is allowed if its limits are as they were, and otherwise gets 503.
- An owner [no longer pays for a call that it has held](rc6-charged-and-denied.md).
- A waiting call has one named state, and one loop takes it from each to the next (`gate/waiting.go`).

**Tests.** In `TestAFrontHasItsCallsChargedByAnotherGate`: "an edit does not have a held call paid for twice", and the case after it. On real processes, 400 of 400 were allowed in each of six windows.

**Cost.** A call whose lease runs out between its charge and its receipt, and whose limit is edited in that moment, gets 503 where it was charged again.

**What is left.** A call with an enforced limit goes to the gate that counts subjects if it also has a shadow with `per`. If that gate pays, and its receipt is then lost, the call is charged again elsewhere, because a shadow must not refuse it.
Answering 503 would have every pause of that gate refuse calls for a shadow's sake. Counting the shadow after the answer would let a count arrive after the limit is enforced, with no fault at all.
Neither was built. `TestACallThatWentForAShadowIsPaidForOnce` shows it, as a known bug.
