# An enforced shadow allows nothing after any gate has died

**Open.**

**Found by** our design of enforced shadows.

**How it shows.** An idle gate is killed and started again. An unused long shadow that is enforced later in that window allows no call until it is reopened.

**The cause.** A shadow needs no units, so nothing bounds what the dead gate had counted. This is [the price of the bound](../decisions/enforced-shadows.md).

**The suggested fix, untried.** Count from zero at the enforcement. That was rejected unbuilt, since the window could then pass its limit.

**The test.** `TestAnEnforcedShadowLendsThoughAnIdleGateHasDied`, in `internal/quota/broker`, is expected to fail. Its control passes.
