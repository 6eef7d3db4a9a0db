# TO5: a healed gate is ready, and never gets units again

**Open.**

**Found by** an outside test of the operator's tools, on real processes.

**How it shows.** The cluster has had twelve names of regions. A cut-off region is retired, a new one opens, and the first name is used again while its gate still runs. That gate passes `/readyz`, and says `quota_unavailable` until it is restarted.

**The cause.** `regionOf` (`ledger/membership.go`) gives the new region [the first index that is free](thirteenth-region.md). `heardGates` then passes over the old gate, and nothing tells it.

**The suggested fix, untried.** Prefer the indexes of regions that stopped cleanly, which is all that the test asks. Have a gate whose index has gone begin a new incarnation, or exit.

**The test.** `TestAGateGetsUnitsAgainWhenItsRetiredRegionsNameIsReused`, in `internal/quota/broker`, is expected to fail. Its control passes.
