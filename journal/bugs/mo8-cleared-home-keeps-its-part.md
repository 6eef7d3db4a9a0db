# MO8: a cleared home keeps its part of a long window

**Fixed.**

**Found by** an outside test of long windows, on real processes.

**How it showed.** Half a minute after its home was cleared, a region still had 880 of 1,000. It then lost power, and the tenant got 120.

**The cause.** `Broker.claimHome` acts only at a new home. `followEdit` gives back only units that were moved, and an opening is not moved.

**The fix.** `Broker.reconcileHome` compares the window's deal with the declared home, at each edit and each sweep. A region that is no longer the home gives back its excess.

**The test.** `TestARegionThatIsNoLongerTheHomeGivesItsPartBack`, in `internal/quota/broker`, failed first.
