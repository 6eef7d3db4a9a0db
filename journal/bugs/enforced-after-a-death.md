# An enforced shadow allows nothing after any gate has died

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** our design of enforced shadows.

**How it shows.** An idle gate is killed and started again. An unused long shadow that is enforced later in that window allows no call until it is reopened.

**The cause.** A shadow needs no units, so nothing bounds what the dead gate had counted. This is [the price of the bound](../superseded/enforced-shadows.md).

**The suggested fix, untried.** Count from zero at the enforcement. That was rejected unbuilt, since the window could then pass its limit.

**The test.** `TestAnEnforcedShadowLendsThoughAnIdleGateHasDied`, in `internal/quota/broker`, is expected to fail. Its control passes.

**UD10 is the same for a front.** An outside check of clients' records against the promises found it. A front allowed one call of a shadow of 100 a day while its gates restarted cleanly, and was killed. Once enforced, the limit allowed 0 and said `share_empty`.
A tenant that had made its call before the restart got 99. The front's [notice of arrears](rc4-shadows-dropped-counts.md) is never paid and has no bound, so the whole window is held back. That breaks the promise that a front's death costs only its calls in flight.
A notice could name the most that its front may owe, but a shadow's calls would then wait for the log whenever that ran out. We have not tried it.
