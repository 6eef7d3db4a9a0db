# A million tenants, and snapshots that resume

**Decisions, which stand.** A keeper's memory limit rises with its live heap. A gate with more tenants fetches outlines less often, and only its own slowness counts against one.
A snapshot that breaks off is resumed from the same keeper, and from no other.

## What a million tenants broke

Five regions were given 1M tenants on a plan, each with a bucket and a monthly limit, and 4M keys. The worst comes first.

| What was found | The evidence | The fix |
|---|---|---|
| A keeper's memory limit was fixed at 896 MiB. | From 280,000 tenants the collector took 51% of its CPU, which is the most that Go allows. | The limit is at least 1.5 times what is live. Seeding then went on at an even pace to 1M. |
| A gate's checkpoint needs an outline of every tenant, and the keeper gave up on that after 30 s. | On starved cores none finished, and gates asked again without end. That was 18% of a keeper. | The time to make it does not count, and the journal may grow with the tenants. |
| Each scrape and each `status` read every long account. | Reading the code. | They skip those that have never been used. What is left is 1.3% of a keeper, against 0.9% with 120,000. |

Ten such nodes overloaded the three cores at hand, so the comparison is of one region: a keeper and two gates, one key for each tenant, 120,000 calls a second from 120,000 tenants,
50 changes a second and a scrape every 15 s. It has no rules, no sessions and no trade between regions. Each was run once, and measured for 120 s after a warm-up.

| Tenants | CPU-seconds: keeper; gates | GiB: keeper; gate | Two empty gates are ready after |
|---|---|---|---|
| 120,000 | 37.0; 38.6 and 37.9 | 0.9; 0.9 | 7 s |
| 1M | 34.3; 38.8 and 37.2 | 3.5; 5.2 | 44 to 51 s |

Those runs refused 1.1% and 3.5% of their calls. A third, with 1M, refused 0.8%, all as `overloaded` or `quota_unavailable` in its first 10 s.

These still read every account, and were left since they follow events and not time: a new roster (`dropShares` and `sweep`), every 64th roster (`dropUnusedRosters`), a new broker, an edit of a plan, and a stop.
In the overloaded run, where brokers kept changing, the broker's sweep was 8% of a gate and the holder's 3%. A stop took 4 s at both sizes.

## Resuming

A keeper already writes a snapshot to a file that gates share. That now has a random name, and is kept for 15 s after each gate's last read. A gate that had some of it waits 3 s
for the same keeper, and says how many messages it has. A feed that brings no more is given up, as before. In the test, 8 MiB arrive over a link that breaks every 3.

Another keeper's snapshot is of another version, so its parts cannot be mixed with these. The gate would have to replay the updates between the two over only some ranges of keys, and over
no rule or profile twice. A mistake there is a revoked key that works, so it was not built.

## Twenty empty gates

**The bar of 30 s at 40M keys was not shown.** Twenty gates and five keepers on eleven busy cores took 70 s, and were bound by those: each gate used 25 CPU-seconds.
Their keeper used 60, against 25 to 29 for one gate. A gate's profile is flat: about a third for its tables, 15% for unpacking, 16% for rules and tenants, and 6% for TLS.
On separate machines, twenty [have taken 20 s](../../docs/sizing.md#memory-disks-and-starting).
