# T22: `tollgate quota` showed a small bucket's burst too high

**Fixed.**

**Found by** a tester of limits and usage, on real processes.

**How it showed.** A bucket of one call in 2 s, with a burst of 1, was shown as holding "2 of 3 units". No decision was wrong.

**The cause.** The ledger gives a bucket of about one call more room, and charges each call more to make up for it. The keeper showed those padded figures. `Explain` compared them with the real cost, so it could see a call left where a gate saw none.

**The fix.** The keeper shows the burst that was put, and counts units at the padded cost. `TestABucketIsDescribedAsItWasPut` failed before.

**The cost.** None.
