# LE11: empty keepers founded a second cluster

**Fixed, in every format.** Every standby had been promoted, and the configs were not edited. After a power cut the demoted keepers started first, with empty disks. They founded a cluster, gates followed it, and both sides showed all ten keepers as `current`.

**Found by** an outside test that followed other tests' leads.

**The cause.** A founding waited only for the keepers that the config calls voters, and took an unheard standby for empty. Keepers' views of each other did not name their history.

**The fix.** A founding waits for every keeper in the config, unless an operator vouches at the first voter. `status` names a member that gives leases in another history, and `Enforce` then fails. [LE6's fix](le6-gates-follow-an-empty-cluster.md) keeps gates from following such a cluster.

**The test.** `TestNoClusterIsFoundedUntilEveryListedKeeperHasBeenHeard` and `TestAMemberThatServesAnotherClusterIsNamedAndStopsEnforce` failed first. On real processes the cluster came back whole. Our first version of the former passed its first check without the fix, because reports from before the kill were still on their way.

**The cost.** A new cluster needs its standbys up too. Two tests of moved keepers had listed a standby before their cluster was founded, and now wait for the founding first.
