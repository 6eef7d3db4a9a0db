# TN5: a keeper's crash refuses most calls of a quiet tenant

**Open.** It is the price of [W3's fix](w3-seat.md), which we kept: that bug cost a whole window, and this one costs 3 s.

**Found by** an outside test of the fixes.

**How it shows.** Tenants with a million a month, and one call so far, got 503 for 208 of 300 calls in the second after the crash. In 0.2.0 none did.

**Cause.** A gate that has spent little holds only ten calls, and has no broker to ask.

**Suggested fix, untried.** None that also keeps an idle gate's loss small.

**Test.** None yet.
