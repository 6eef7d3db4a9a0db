# K16: a tenant's large revocation waited behind other edits

**Fixed in format 8.** No revocation should wait 1 s behind edits (D68).

**How it showed.** While a gate reported a low lease, an operator made one large edit of a tenant's rules. Another tenant's token then revoked 400 keys, and that took 2.8 s.

**Cause.** A tenant's revocation of more than about ten keys queued as one of its edits. So it shared their window at its keeper, was held back by the time that they had taken,
and took its turn in the whole cluster after every turn that had been given. [The fix of K8](bug-k8-slow-nodes.md) made those turns three times as long while any gate reports a low lease.

**Fix.** Such revocations are a class of their own in `keeper/fair`, and have their own line of turns in the log (`admitRevocation`). They cannot go with no turn, since each key is a cold read
at every keeper, and all keepers could send a thousand at once. A revocation's turn may overlap an edit's that was given earlier, and later edits wait that much longer. While both kinds wait, each gets half of the time.

**Tests.** `TestAlone_ATenantsRevocationOfManyKeysDoesNotWaitBehindAnothersEdit` failed before. It is the same test as then, and now runs alone, since it times a request.
`TestARevocationsTurnWaitsForNoEditAndNeitherKindStarvesTheOther` and `TestLargeRevocationsAreHeldBackByTheirOwnTimeAndNotByEdits` cover the two halves in virtual time.

**Cost.** Format 8 gains a command and a field of the head. Until `upgrade finish`, these revocations queue as before. A flood of them can double the wait of an operator's large edit.
Their allowance is a third of that of edits, so among five keepers a revocation of over some 20 keys takes one more round of the log. They still wait for each other, and for their own tenant's rate.
