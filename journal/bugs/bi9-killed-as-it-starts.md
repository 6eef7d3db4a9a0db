# BI9: a gate that is killed as it starts blocks bills

**Open.**

**Found by** an outside test of bills.

**How it shows.** A front was killed within about 0.1 s of its start. It had decided no call, yet bills waited for a write-off.

**Cause.** The first ask gives the start a row, but `proofLane` opens the lifeline only after the first proof. No keeper sees a death between the two.

**Suggested fix, untried.** Open the lifeline before the first ask.

**Test.** `TestAGateThatHasNamedItsStartHoldsALifeline`, in internal/gate, is expected to fail.
