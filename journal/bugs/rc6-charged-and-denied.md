# RC6: calls that a front denied had been charged

**Fixed.** HP7 is the same bug.

**Found by** an outside check of clients' records against the promises, and by an outside test of the hop.

**How it showed.** A key was revoked while 300 of its calls were held at a front. 220 got `key_revoked`, and the tenant's other key then got `limit_reached` at 180 of 400 a day.

**Cause.** The owner held the calls, and paid for them when units came. It knows nothing of keys or rules. The front then decided each again, and denied it. Nothing is ever refunded.

**Fix.** When a held guest's units come, the owner spends nothing, and says so. The sender decides the call again, and sends it again if it is still allowed. A call whose receipt was lost may have been paid for, so it now gets 503 and never 401 or 403.

No guest spends as it leaves, so one unit would send a whole line back. The owner therefore works out how many calls its units would pay for, sends back only so many, and keeps its other held calls off those units for 5 ms.
A guest that comes back to find them gone goes to the head of the line.

**During an upgrade.** The receipt is the one that older gates already take to mean "ask again", but they do so only in a call's first 500 ms. So until `upgrade finish`, an owner sends back calls of under 450 ms, and pays for later ones.
A new sender gives 503 to such a call if it is no longer allowed, and its units stay spent.

**The same mistake elsewhere.** A call that a front decided under a shadow could reach an owner that had since enforced it, and be counted as a shadow's. The owner now sends that back too.

**Tests.** In `TestAFrontHasItsCallsChargedByAnotherGate`: "a held call is decided again", which now checks what was spent, and the cases after it. On real processes, 400 of 400 were allowed in each of four windows.

**Cost.** One more hop for each held call that another gate charges. Such a call counts twice in the owner's measure of demand.
