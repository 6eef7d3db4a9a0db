# RC4: a shadow limit did not count some calls that it allowed

**Fixed for faults that are over before the limit is enforced,** in formats 9 and 10. HP13 is the same bug. The rest is open.

**Found by** an outside check of clients' records against the promises, and by an outside test of the hop.

**How it showed.** A front allowed 150 calls on a shadow of 200 a day while its region's gates restarted. Once enforced, the limit allowed 200 more.
A subject made 100 calls on a shadow of 100 a day while the gate that counts it was paused for 0.2 s, and then got 100 more.

**Cause.** A shadow never refuses, and four places took that to mean that it need not count: a front with no gate to ask, a charge with no receipt, a gate that cannot open the window, and a gate whose turn it is not to count the subject.

**Fix.** Each now leaves a debt, in one bounded table (`gate/arrears.go`). The gate charges its debts again, every 50 ms while nobody takes them, until their window is over.
A gate that pays for another's call and cannot count its shadow owes that itself, so no message has changed. A debt whose limit has since been enforced takes what units are left.

**Tests.** `TestAShadowCountsEveryCallThatItAllows`. On real processes the first case now ends at 200 of 200, and the subject gets no more.

**Cost.** Debts have no ids, so a charge that was counted but whose receipt was lost is counted twice. That errs towards the bound. A gate that stops with debts waits up to a second.

**What is left.** An enforcement does not wait for a gate or a front that still owes, so the window can be passed by what it owes then. `TestAnEnforcedShadowLeavesRoomForWhatIsOwed` shows that, as a known bug.
It needs keepers to list the fronts that owe, which was not tried. Debts are also lost if their gate dies, or stops with no gate in reach, or has more than 262,144 different ones. `tollgate_gate_shadow_calls_owed` shows what is owed.
