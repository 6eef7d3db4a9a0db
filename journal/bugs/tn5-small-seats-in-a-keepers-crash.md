# TN5: a keeper's crash refuses most calls of a quiet tenant

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Partly fixed.** It is the price of [W3's fix](w3-seat.md), which we kept: that bug cost a whole window, and this one costs 3 s.

**Found by** an outside test of the fixes.

**How it shows.** Tenants with a million a month, and one call so far, got 503 for 208 of 300 calls in the second after the crash. In 0.2.0 none did.

**Cause.** A gate that has spent little holds only ten calls, and has no broker to ask.

**Fix.** A gate whose link to its broker ends, and whose next connection is refused, votes for another at once. It used to wait for half a second. On real processes, 74 of the 300 calls were then refused, in one run.

**Why the rest stays.** Take a gate that has lost its broker and allows some number of calls before it dies, and one that just dies. The broker and the log see the same of both. So whatever a gate may spend with no broker, an idle gate's death forfeits.

**Test.** `TestAGateThatSeesItsBrokerEndHasAnotherAfterOneCommit`, in `internal/quota/broker`. `TestAQuietTenantsBurstPassesAsItsBrokerDies` shows the rest, and is expected to fail.
