# L1, Q9, G4, G5, O2 and O7: one valid entry stopped every region

**Fixed.** What an entry does beyond its own changes is now charged for before it is admitted, or done in bounded steps. An update that is still too large sends gates to a snapshot.
In format 7 the log cannot take new bounds, so there the estimates refuse more. The end of this page lists what is not bounded.

**Found by** the outside readers of bea300c.

## How it showed, and why

| Id | What happened | Cause | Fix |
|---|---|---|---|
| L1, Q9, G5 | Taking 14,000 tenants off a plan of 28 limits made every gate `stale` for 15 minutes. Smaller moves cost every lease. | The estimate left out the accounts that a tenant loses. | `plancost.go` counts what `editPlans` will do. In format 8 the log counts again, since plans may have grown, and refuses over 25,000 accounts. |
| G4 | An edit of 1 KB made an update of 18 MB, which no link carries. Gates asked for it again and again, and nothing was logged. | Nothing bounded an update. | The tail begins again after such an update, and the keeper logs that. No snapshot from before it is shared. A feed that fails to send is logged. Plans' rows are charged by size. |
| O2 | A plan's new limit, after an old one had gone, stalled every keeper for minutes. | Each search for a retired account stepped over all the rows that earlier ones had deleted. | Keepers hold the retirements in a heap. A cursor would not have done, since accounts that come back leave deleted rows ahead of it. |
| O7 | One tenant's edit made every gate `stale`. | Its audit record pushed out 200,000 small ones at once. | An entry drops only about as much as its own record is worth, and the log's time drives the rest. A flat bound would have let many tiny edits do the same harm. In format 7 the estimate charges for the worst case once a trail is nearly full. |

`tollgate apply` counts accounts when it cuts its parts, and splits plans too, so it moves any number of tenants by itself.

## Others of the kind, found by reading or by the search

| Work | Now |
|---|---|
| A step of staging visited 1,000 tenants even if each had 32 accounts to retire, and 24 steps went together. Tidying did a tenth of that. | Steps are sized by accounts. In format 7 a step of staging is charged for them, and refused until they have retired if that is too much. |
| A new limit for a plan of up to 500 tenants retired all their old accounts in the same entry. | It is charged for, and in format 8 it is staged if there are over 4,000. |
| An edit was not estimated again after its staging. | It is. |
| Every edit, even one revocation, passed every account of a long window. Abandoned slots passed all accounts once each. | Only an edit of a slot does, once, and it is charged. |
| Growing the ledger's one slice took a single entry 2.9 s, at some millions of accounts. | Accounts are kept in blocks. |
| A tenant's accounts were each checked against its own limits with a read. | In format 8 only those that can have changed are. Before it, they are charged double. |
| A late seal sent every unsealed account and roster. | The leader seals about 8,192 at a time, in any format. Keepers hold back new weights while 65,536 wait. |
| A region's return sent again every roster that awaited it. | In format 8, new rosters stop awaiting it once those come to 3 MiB, as they do after an hour. |
| A gate copied all of a tenant's limits for each change of one. | It copies them once for each update. |
| The deleted rows that an undo or a sweep steps over, and the old limits and plans that an edit saves, were free. | They are charged for. |

## The search

`TestNoAcceptedEntryDoesFarMoreThanItsEstimate` ages a state with eleven kinds of operation in a random order. It sends each in the largest parts that the estimate allows, and follows them with a gate's policy and accounts.
CI runs it with 200 tenants and judges rows and bytes. These are the worst entries with 120,000 tenants on a plan of 32 limits, which is 3.8 million accounts. It was one round of one seed, in processor time, on a busy machine.

| Entry | Estimate | Keeper | Gate | Largest update |
|---|---|---|---|---|
| **Removing 31 limits of that plan** | 250 ms | **399 ms** | **744 ms** | 1 KB |
| Putting tenants on it | 462 ms | 529 ms | 153 ms | 1.0 MB |
| Putting and emptying plans with prefixes of 8 KB | 481 ms | 457 ms | 134 ms | **4.6 MB** |
| Moving tenants between plans | 473 ms | 529 ms | 16 ms | 1.0 MB |
| Closing abandoned slots, which time drives | none | 238 ms | 275 ms | 1 KB |
| An operator's edit with a full trail | 211 ms | 49 ms | under 1 ms | 3.1 MB |
| A late seal | none | 53 ms | 8 ms | 0.5 MB |

The first row was over the search's own bar of 1 s for a keeper and a gate together, until [the second reading](costly-entries-second-reading.md) made such edits quicker. One plan cannot be sent in parts, so its charge is capped. The gate's share is done in steps beside
the feed, which waits only while its lease allows. So by reading it costs no lease, and at worst limited calls get `quota_unavailable` for a moment.

## Tests

Each of these was seen to fail with its fix taken out: the search, `TestLeavingALargePlanIsChargedForAndBounded`, `TestAnUpdateThatNoLinkCarriesSendsGatesToASnapshot`, `TestASnapshotFromBeforeAnOversizedUpdateIsNotShared`,
`TestRetiredAccountsAreGivenOutAsFastAsNewOnes`, `TestALargeRecordPushesOutSmallOnesAFewAtATime`, `TestASweepTakesSmallStepsAfterAPlanHasLostItsLimits`, `TestALateSealCoversOnlySomeAccounts`,
`TestNeitherALateSealNorARegionsReturnSendsRostersWithoutBound` and `TestAnUpdateCopiesATenantsLimitsOnce`. The transcript `apply-move` moves 700 tenants off a plan of 32 limits.
We also replayed a search in format 7, of 947 batches, on the last release's store. The feed and the final rows were the same, byte for byte.

On five regions of real processes, `apply` took 10,000 tenants off a plan of 32 limits in 24 s and 667 parts, and no call of a bystander's was refused. G4's edit is now refused for its estimate, so we also sent it
to a build that admits ten times as much. It was saved, and every region went on to decide at its version. O7's edit is accepted, and the slowest revocation beside it took 0.3 s.

## What a second reader found

[The second reading](costly-entries-second-reading.md) tried large tenants, runs of plan edits, restarts and the last release's store. It mended six faults, and has newer figures for the search.

## Cost

- **Format 8:** a field in the head, a table of overfull trails, and the log's new bounds.
- One request moves about 600 tenants off a plan of 32 limits. By the estimates, `apply` takes some minutes for 120,000. Staging a limit for a plan that has many takes up to eight times the steps.
- A keeper holds about 60 bytes for each account that has retired and has not been used again.
- An audit trail can be over its size for some seconds.

## What is not bounded

- An edit of a plan edits in memory every account that follows it, as above.
- In format 7, a sweep takes no account of the size of its tenants' own limits, tidying retires up to 100 tenants' accounts in an entry, a region's return sends all its rosters, and an older keeper admits edits by the older estimate.
