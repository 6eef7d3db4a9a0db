# The log writes off a seat that no fault explains

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** the broker's simulation.

**How it shows.** In history 1330233, with reopenings from zero, the log wrote off 10 units for a gate that the judge holds to be unharmed. `limit_reached` can then come early. History 1321335 did the like [before](long-edits-amid-faults.md), and now passes. So does 1330233, since later changes to long windows, and 8,000 more histories did not show it. We do not know that its cause is gone.

**The cause.** Not traced. The judge may be at fault.

**The fix.** None is known.

**The test.** `TestTheLogWritesOffNoSeatWithoutAFault`, in `internal/quota/broker`, plays that history, and is marked as a known failure.
