# BI9: a gate that is killed as it starts blocks bills

**Fixed.**

**Found by** an outside test of bills.

**How it showed.** A front was killed within about 0.1 s of its start. It had decided no call, yet bills waited for a write-off.

**Cause.** The first ask gives the start a row, but `proofLane` opens the lifeline only after the first proof. No keeper sees a death between the two.

**Fix.** A start opens its lifeline at once, and its first asks wait until that is open, for 0.2 s at most.

**Cost.** A gate whose own keepers are down is ready 0.2 s later.

**Test.** `TestAGateThatHasNamedItsStartHoldsALifeline`, in internal/gate.
