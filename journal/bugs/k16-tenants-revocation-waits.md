# K16: a tenant's large revocation waited behind other edits

**Fixed in format 8 for edits and for one tenant's flood, and open when several tenants flood together.** No revocation should wait 1 s behind edits (D68).

**Found by** someone who was not recorded.

**How it showed.** While a gate reported a low lease, an operator made one large edit of a tenant's rules. Another tenant's token then revoked 400 keys, and that took 2.8 s.

**Cause.** A tenant's revocation of more than about ten keys queued as one of its edits. So it shared their window at its keeper, was held back by the time that they had taken,
and took its turn in the whole cluster after every turn that had been given. [The fix of K8](k8-slow-nodes.md) made those turns three times as long while any gate reports a low lease.

**Fix.** Such revocations are a class of their own in `keeper/fair`, and have their own line of turns in the log (`admitRevocation`). They cannot go with no turn, since each key is a cold read
at every keeper, and all keepers could send a thousand at once. A revocation's turn may overlap an edit's that was given earlier, and later edits wait that much longer. While both kinds wait, each gets half of the time.

**Tests.** `TestAlone_ATenantsRevocationOfManyKeysDoesNotWaitBehindAnothersEdit` failed before. It is the same test as then, and now runs alone, since it times a request.
`TestARevocationsTurnWaitsForNoEditAndNeitherKindStarvesTheOther` and `TestLargeRevocationsAreHeldBackByTheirOwnTimeAndNotByEdits` cover the two halves in virtual time.
A second reader ran the first under the race detector, on two cores with twelve busy loops. The revocations took 0.4 to 0.8 s of the 1 s allowed.

**Cost.** Format 8 gains a command and a field of the head. Until `upgrade finish`, these revocations queue as before. A flood of them can double the wait of an operator's large edit.
Their allowance is a third of that of edits, so among five keepers a revocation of over some 20 keys takes one more round of the log. They still wait for each other, and for their own tenant's rate.

## One tenant's flood

**How it showed.** The first fix made this worse. A line of turns is served in order, and one tenant could fill its window at every keeper, in both lines. With five keepers in one process,
another tenant's revocation of 400 keys then took 3.5 to 4.5 s, and an operator's large edit 3.2 s.

**Fix.** The log now bounds the turns that one tenant holds in each line, to that of its largest write (`hold`). A write past that is told when to ask again, and gives up its keeper's window meanwhile (`fair.PutOff`).
It keeps its place in its own flow, since an import's batches must follow each other. In the same run the revocation took 0.06 to 0.43 s, and the edit 0.64 to 0.94 s. The flood was still served.

Edits are held to that bound only while revocations have turns. We first held them always, and `TestAlone_AFewTenantsCannotShutOutAnOperatorsEdits` then failed under the race detector on three cores: a suspension took 55 s.
A profile of a run that passed showed 45% more work in each second, probably since a shorter line serves more small edits and each write that is put off asks again.
A flood of edits alone is now served exactly as before. One of both kinds still brings that extra work.

**A second reader traced that stall,** and it is not in the turns. The test's operator shares one HTTP/2 connection with over 200 of its flooders. A tenant's connection is read only as fast as the keeper has time,
so once the processors are full the flood backs up in the socket, and the operator's request is behind it, where no timeout has begun. The extra work only filled them sooner.

| Five keepers in one process, under the race detector | The connection is shared | The operator has its own |
|---|---|---|
| Edits always held, two cores | Suspensions took up to 38 s | 0.7 to 0.9 s on average |
| Edits always held, one core | Not done in 90 s | 1.0 s on average |
| As it is now, two cores | 0.05 to 0.4 s on average | 0.07 to 0.2 s on average |
| No bound at all, one core | Not done in 100 s | Not run |

A keeper cannot reach a request without reading those before it, so [the API's page](../../docs/api.md#limits-on-requests) now says to keep operators' connections apart. The test's operator [now does so](tests-that-fail-by-chance.md#four-more-causes).
On a shared connection the wait remains. `TestAnOperatorWhoSharesATenantsConnectionDoesNotWaitInItsLine` holds the tenant's turns to show it, and is expected to fail.
With a flood of large revocations added, an operator who had its own connection waited 10 to 46 ms on two cores, with the bound or without. Under the race detector that flood is more than three cores can apply,
and an operator's edit often ended as unknown, again with the bound or without. That is the case of nodes far slower than [their estimates](k8-slow-nodes.md).
That reader also ran 45,000 writes that were put off, timed out and asked twice, at random and in virtual time. None outlived its deadline, or kept any of a window.

**Tests.** `TestATenantsLargeRevocationDoesNotWaitForAnothersFlood`, `TestOneTenantNeverHoldsMoreThanATurnOfEachKind` and `TestATenantsTurnsEndThoughTheLogsTimeStandsStill` fail without the bound.
`TestATenantsEditsArePutOffOnlyWhileRevocationsHaveTurns` has the exception, and `TestAWriteThatIsPutOffLeavesTheWindowAndKeepsItsPlaceInItsFlow` has the keeper's half.

**Cost.** One more field of the head in format 8. A tenant that sends large writes to several keepers at once has them saved one after another, and each try takes a round of the log.

## What is open

Five tenants that flood together can still fill both lines. By a model, a sixth's large revocation then waits 2.7 s for its turn, and an operator's large edit 3.3 s. Those waits are three times as long while a gate is short of lease,
and four times while a keeper joins, when the edit can be refused and must be sent again. Operators' revocations and small writes take no turn.
`TestATenantsLargeRevocationDoesNotWaitForTheFloodsOfSeveral` shows it, and is expected to fail.

No order of turns can promise every tenant 1 s. Six tenants that each revoke 1,000 keys at one moment need 1.9 s of turns, nothing says which of them is honest, and one must be last. Shorter turns would cost gates their leases.
