# MO8: a cleared home keeps its part of a long window

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** Half a minute after its home was cleared, a region still had 880 of 1,000. It then lost power, and the tenant got 120.

**The cause.** `Broker.claimHome` acts only at a new home. `followEdit` gives back only units that were moved, and an opening is not moved.

**The suggested fix, untried.** Have a region give back its excess when it stops being the home.

**The test.** `TestARegionThatIsNoLongerTheHomeGivesItsPartBack`, in `internal/quota/broker`, is expected to fail. Its control passes.
