# A window that was just tightened allows nothing while a gate is silent

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** the design of [fences](../superseded/fences.md), whose cost it is.

**How it shows.** An unused shadow of 1,000 is enforced while one gate of three hears nothing from the log. Nine seconds later another gate allows none of ten calls.

**The cause.** Nobody spends what another gate may owe until that gate has answered, and a shadow may have allowed any number.

**The fix.** None is known that keeps the bound.

**The test.** `TestAnEnforcedWindowAllowsCallsThoughAGateIsSilent`, in `internal/quota/safety`, is expected to fail. Its control passes.
