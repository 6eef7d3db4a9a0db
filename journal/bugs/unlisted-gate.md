# Unlisted gate: a shadow's count died with a gate that the log had never heard of

**Found by** [the work on enforced shadows](../superseded/enforced-shadows.md#what-is-left), in simulation.

**How it showed.** A gate started while the log had no leader, counted 700 calls of a daily shadow of 1,000, and was killed. Once enforced, the limit allowed 1,000 more.

**Cause.** A keeper told the log only of the gates that it still heard. So the log did not know that any count was lacking.

**Fix.** A keeper goes on naming a gate that has decided calls until the log has it (`ledger.Newcomers`). The gate is then closed like any other that has died, and the enforced window waits for a reopening.
A gate that stops cleanly reports its own counts, and is forgotten at once.

**Test.** `TestAGateThatDiesBeforeItIsListedDoesNotPassAnEnforcedShadow` was expected to fail, and passes. It was not played on real processes.

**Cost.** Such a gate is now dealt a part of short windows for a moment, and forfeits that.

**What was left.** The count was still missed if the keeper restarted too, if the gate died before its first heartbeat, or if its keeper was cut off. [FE1's fix](fe1-unlisted-gates-count.md) ends those, from format 10.
