# Plans

**This stands only in part.** Slots stand, and [the book](book.md) says how an edit reaches accounts now. What this page says of the ledger and its times is of the second design of quota, whose code is last at e73d2632.

**Decision.** Each limit of a plan is a *slot*, and each tenant on the plan has an account that follows the slot. An edit is saved and
fed as the slot alone, and every node edits the accounts in its own memory. The accounts of a new limit are made in batches before
the edit, and those of a removed one are retired afterwards. It stands.

## The problem

Changing the limit of 40,000 tenants took ten requests that were not atomic. One request would not have helped: every account's row held
its limit, so it would have sent 1.7 MB to each gate and written 40,000 rows on each keeper, while revocations waited.

A change of plan must also reset nothing that was spent. That part was free. An account is filed under a tenant, a name and a window,
wherever the limit comes from.

## Options

| | |
|---|---|
| Expand a plan into each tenant's limits, in one entry | Making an account takes a keeper 20 µs or more, so a new limit for 120,000 tenants would hold the log for over 2 s, which is longer than a lease. Not built. |
| Derive an account's ID from the slot and the tenant's number | There would be no rows at all. But an account could not then pass to another plan or to the tenant's own limit, and every plan would cost memory for every tenant. Not built. |
| Put the edit in force first, and make accounts afterwards | Calls would get `quota_unavailable` for seconds, or go unlimited. Not built. |
| **Slots, with staging** | Below. |

A gate's record of a tenant holds only the account and the slot's number for each of its plan's limits. The rest is in one small table,
so an edit rewrites no tenant. Gates know nothing else of plans: the keeper works out which limits a tenant's own ones replace.

The admin API sends an edit first, and stages only if the log refuses it for that reason. So an edit that is invalid, forbidden or a repeat stages nothing.
The log keeps the sweep's place, so any keeper can carry on. Slots that no edit puts in force within ten minutes are removed.

The price is that an account's saved row may hold old terms. Every reader passes it through `Slots.Resolve`. The property test in
`store/plans_test.go` restarts a keeper after every entry, and starts a gate from a snapshot at every step, to hold them to that.

## Measured

All of these were taken on a shared machine of 32 cores with a load average of 65 to 100, so the longest times are too high.

`BenchmarkPlan` gives the longest single entry, for 40,000 and then 120,000 tenants. The plan has a limit by the second, and gains one by the month.

| | Bytes to each gate | At a keeper | At a gate | With the holder's lock |
|---|---|---|---|---|
| Raise one limit | 52 | 5 and 8 ms | 9 and 19 ms | 0.8 ms |
| Lower both | 118 | 9 and 31 ms | 12 and 39 ms | 0.3 ms |
| Remove one | 91 | 8 and 28 ms | 8 and 26 ms | 0.3 ms |
| Stage a new one, in 41 and 121 entries | 2.7 and 8.4 MB | 91 and 124 ms | 11 and 14 ms | 6 ms |
| Put that in force | 59 | 9 and 24 ms | 9 and 26 ms | 0.6 ms |

On five regions with the normal network, four clients revoked keys without pause, and each waited until a gate had its version.

| | Acknowledged in | The slowest revocation meanwhile |
|---|---|---|
| No edit | | 290 and 276 ms |
| Raise, lower or remove | 0.5 s for both sizes | 305 and 318 ms |
| Add a limit | 4.0 and 8.2 s | 314 and 587 ms |

Why one step of staging takes a keeper 90 ms or more, where 20 was expected, was not looked into.

## `apply`

With 120,000 files it asked three questions for each tenant, each of which waited for a proof. Then it sent one request, which was too large.
Now it reads files on every core, lists the whole cluster if there are over 100 tenants, and sends parts of 1,000 changes, 16 at a time.

| 120,000 tenants, each on a plan and with a limit of its own | |
|---|---|
| Into an empty cluster | 26 s |
| With 300,000 rules as well | 43 s |
| Again, with nothing to change, and no rules | 7 s |

Two thirds of that or more is saving, which the cluster paces like any costly edit ([booking](booking.md)).

A tenant's file that names no plan leaves the plan as it is, unlike its rules and limits. Billing systems set plans through the API,
and a file that silently took a tenant off its plan would leave it with no limit at all.

## How long an edit takes

This was true of 0.2.0.

Editing or removing a plan's limit is as quick as any other change. If its tenants have over a million limits from it in all, the next large edit waits up to 3 s. Adding a limit, or changing its window, takes longer to be acknowledged, because
each tenant is first given a counter for it: about 4 s for 40,000 tenants, and 8 s for 120,000. No answer changes meanwhile, and revocations
go on. If the request times out, send it again with the same id, and it carries on from where it was. You may also give it up, or send another figure.
