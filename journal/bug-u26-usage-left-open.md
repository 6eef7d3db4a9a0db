# U26, U27, U28: what is left of usage

**Open.** Each has a test that is expected to fail. The first two need more than two regions' disks to fail.

**U26. After a restore or a vouch, a keeper is ready without history that only an unreachable keeper has.** It takes 15 s, and bills stay refused. A cluster in format 7 does the same if most regions' folders are empty.
An operator who then wipes the absent keeper loses the history. We tried making it wait, but a restore with a dead region was then never ready, and whoever routes by `/readyz` could not even revoke a key.
One signal cannot mean both things. The test is `TestARestoredKeeperIsNotReadyWhileOnlyAnAbsentOneHasTheHistory`.

**U27. A folder of usage that returns only after gates have reported to a restored cluster can count their last parts twice.** These are the parts that the old cluster had entered and not yet acknowledged, which is a few seconds for each gate.
The folder may be one that an operator puts back late, or that of a region which was out of reach. A sheet has only sums, so a part cannot be taken out of it afterwards.
Gates could drop such parts at a restore, but that would lose calls in the ordinary restore, which now loses none. The test is `TestAFolderThatIsPutBackLateCountsNoPartTwice`.

**U28. A live gate whose connections are reset, and which then reaches no keeper for two minutes, is taken to have crashed.** Bills succeed without its last 20 s at most, and rise when it returns. After a restore or a vouch they likewise stop waiting for a gate that stays silent for two minutes.
A keeper sees nothing else of [a real crash](bug-usage-silent-gate.md), so the only fix is to have every crash wait for a write-off. We did not do that, since bills would then never come back by themselves.
The test is `TestABillWaitsForALiveGateWhoseConnectionsWereReset`.
