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

## A call that went for a shadow's sake

**Found by** reading, during that fix.

**Cause.** A call with an enforced limit went to the gate that counts subjects if it also had a shadow with `per`. If that gate paid and its receipt was lost, the call was charged again elsewhere, because a shadow must not refuse it.

| Option | Why not |
|---|---|
| Answer 503 when the receipt is lost | Every pause of the counting gate would refuse calls for a shadow's sake. |
| Allow the call with no second charge | The first may never have been paid, so the limit could be passed. |
| Pay at home, answer, and count the shadow through [the arrears](rc4-shadows-dropped-counts.md) | With no fault at all, a count could arrive after the shadow had been enforced and spent. |

Those three were judged by reading, and not built.

**Fix.** A gate pays for such a call as if it had no shadow. It then sends only the shadow to be counted, and the answer waits for that (`gate/shadowcounts.go`).
If the count fails, or the call has no room to wait, it is allowed and the count is owed. No message has changed.
A charge that travels anyway, from a front or to an owner, takes its shadows along. If its receipt is lost the call gets 503, as it would with no shadow.

**Tests.** `TestACallThatWentForAShadowIsPaidForOnce`. As a known bug it asked a front to allow a call with no receipt and no second charge, which is the second option above. It now asks a gate for the allow, and a front for 503, each with one unit spent.
On real processes, a proxy held back the receipts of 50 calls. All were allowed, before and after. A day of 1,000 then ended at 950 before, and at 1,000 after. Three enforcements under load refused no call and miscounted no subject.

**Cost.**

- Where the charge travels anyway, a lost receipt gives 503 where the call was allowed and paid for twice. A front sends all of such a tenant's charges to the counting gate, even those of a large limit that would go round the region.
- The counting gate may enforce the shadow a moment before the sender does. A call in that moment whose subject is over the limit gets 503 with its other units spent, where it got 429.
- A shadow's count whose receipt is lost is owed, so it can still be [counted twice](rc4-shadows-dropped-counts.md).
