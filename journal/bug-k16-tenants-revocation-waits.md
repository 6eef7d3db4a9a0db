# K16: a tenant's large revocation waited behind other edits

**Fixed in format 8 for edits alone, and open under a flood of large revocations.** No revocation should wait 1 s behind edits (D68).

**How it showed.** While a gate reported a low lease, an operator made one large edit of a tenant's rules. Another tenant's token then revoked 400 keys, and that took 2.8 s.

**Cause.** A tenant's revocation of more than about ten keys queued as one of its edits. So it shared their window at its keeper, was held back by the time that they had taken,
and took its turn in the whole cluster after every turn that had been given. [The fix of K8](bug-k8-slow-nodes.md) made those turns three times as long while any gate reports a low lease.

**Fix.** Such revocations are a class of their own in `keeper/fair`, and have their own line of turns in the log (`admitRevocation`). They cannot go with no turn, since each key is a cold read
at every keeper, and all keepers could send a thousand at once. A revocation's turn may overlap an edit's that was given earlier, and later edits wait that much longer. While both kinds wait, each gets half of the time.

**Tests.** `TestAlone_ATenantsRevocationOfManyKeysDoesNotWaitBehindAnothersEdit` failed before. It is the same test as then, and now runs alone, since it times a request.
`TestARevocationsTurnWaitsForNoEditAndNeitherKindStarvesTheOther` and `TestLargeRevocationsAreHeldBackByTheirOwnTimeAndNotByEdits` cover the two halves in virtual time.
A second reader ran the first under the race detector, on two cores with twelve busy loops. The revocations took 0.4 to 0.8 s of the 1 s allowed.

**Cost.** Format 8 gains a command and a field of the head. Until `upgrade finish`, these revocations queue as before. A flood of them can double the wait of an operator's large edit.
Their allowance is a third of that of edits, so among five keepers a revocation of over some 20 keys takes one more round of the log. They still wait for each other, and for their own tenant's rate.

**What is open.** A second reader played the two lines of turns in a model, with every keeper's windows kept full, as one tenant can keep them. The work that nodes get over time is no more than before, so gates keep their leases.
But the line of revocations is served in order, and leaves gaps for edits. So another tenant's large revocation waits longer under that flood than it did, and so does an operator's large edit. Operators' revocations and small writes take no turn.

| The longest wait for a turn, among five keepers | Either, before | A tenant's revocation | An operator's edit |
|---|---|---|---|
| As a rule | 1.5 s | 2.7 s | 3.3 s |
| While a gate is short of lease | 5.1 s | 8.7 s | 10.5 s |
| While a keeper joins | 6.9 s | 11.7 s | Over 12 s, so it is refused and must be sent again |

`TestATenantsLargeRevocationDoesNotWaitForAnothersFlood` shows the first row, and is expected to fail. Without the gaps a flood would starve every edit. A cure needs the log to bound the turns that one tenant holds, which was not built.
