# Limits for each subject, on banks

**These figures are from before [allowances](../decisions/allowances.md),** when every such call hopped. Pauses were mended, the cost was not, and past the bank's capacity a region fell off a cliff.

Every call had a limit for its key, its user and its address, so [the region's bank](../decisions/banks.md) counted three subjects for each.
These are single runs of 3f46955d, on eight cores of a virtual EPYC that the generator and all five regions shared. Other jobs took up to two of those cores in some runs, so trust only large ratios.
No run gave a wrong answer. The scenarios are in `lab/scenarios/overload`, were run with `--share-cores`, and have three gates in the region.

| Bar | Measured | |
|---|---|---|
| Back within 500 ms of a pause of 300 ms | At 75,000 calls a second, no 503 from then on, whichever gate paused | Met, below capacity |
| At most twice the CPU of a plain call | 3.7 times for the whole cluster, and 5.6 for the region's gates | **Missed** |
| Calls that one region can take | 100,000 a second passed on three gates, and 150,000 did not. On two gates, 200,000 passed and 400,000 did not. | |

## Pauses

`subjects-pause.yaml --scale 0.5` sends 75,000 a second. Each pause ends half-way through a second, and no call of any later second got a 503.

| The gate that paused | 503s in all | That is all the region's calls for |
|---|---|---|
| Neither the bank nor its backup | 0 | |
| The backup | 11,810 | 160 ms |
| The bank | 14,286 | 190 ms |

The bank kept its post. At the scenario's full 150,000, three calls in five got 503 before any pause, in both of two runs, so that says nothing of pauses.

## Cost

| | Plain | With subjects |
|---|---|---|
| All twelve nodes at 75,000 a second, in cores (`subjects-plain.yaml`, and `subjects-pause.yaml --no-faults`) | 0.47 | 1.76 |
| Each of the region's gates, in cores | 0.07 | 0.39 |
| p99, ms | 1.6 | 5.9 |
| One region of two gates on four cores, at 200,000 a second, in µs a decision | 1.9 | 10.9 and 12.7 |

The last row is from a generator that is not in the tree, and its plain run and the slower figure are of a commit a few minutes earlier. With the earlier design, that generator had measured 2.7 and 14 µs.

## Past capacity

`subjects.yaml` climbs in steps of 4 s. These are thousands of calls a second, as the range of a step's seconds.

| Offered | Allowed | With [hops counted until their receipts](../tried/hops-until-receipts.patch) |
|---|---|---|
| 100 | 100 | 100 |
| 200 | 66 to 94 | 161 to 173 |
| 300 | 97 to 100 | 138 to 166 |
| 400 | 0 to 82 | 60 to 156 |
| 600 | 0 to 101 | 89 to 129 |
| 900 | 0 to 80 | 36 to 81 |
| The region was not dealt | Twice, for 2.4 and 0.9 s | Three times, for 0.2 s |
| A bank was deposed | Twice | Never |

An earlier run with no patch was much the same. **The harm is not only to these tenants,** since a region that is not dealt has no share of anybody's short limits.

**A third passes, which is one gate's calls.** We take it for the bank's own, whose hops do not queue in a lane. `hasRoom` in `teller.go` is meant to keep the bank only some milliseconds behind, but a hop that is given up makes room at once, though it is still in the lane.
So a late bank is sent a new window every 80 ms. It charges each dead hop, flushes that to the backups, and then refunds it. The patch's gain supports this.

**Why the region is not dealt is only inferred.** A bank tells keepers that it serves from the goroutine that ticks, and they believe that for 500 ms. That goroutine also waits for the node's lock several times a tick, and writes the answer of every call that expires.

## The bank's profile

This is 3 s of the bank's gate, which was offered 150,000 a second and had fallen behind. It used 1.15 cores, and 0.7 of them under the node's lock, or about 4.7 µs for each of the region's calls. Rows overlap.

| | Of the gate's CPU |
|---|---|
| Under the node's lock | 62% |
| Reading gates' messages, and acting on them | 38% |
| Of that, pricing and paying hops | 29% |
| `debts.Table.Find`, wherever it is called | 12% |
| Flushing to backups | 10% |
| Decoding hops, which is done twice, and encoding them | 6% |
| Confirmations and refunds | 5% |
| Deciding its own calls, and answering them | 10% and 8% |

No one function is the cost. A subject is looked up when it is charged, again when it is flushed, and at each of two backups.

## What was tried

The first three had one run at each of 200,000 and 400,000 a second, on two gates, and the first two were on the earlier commit. With no patch, 36 and 39% passed at 400,000.

| Change | Passed at 400,000 | |
|---|---|---|
| [Fetch a message's subjects ahead](../tried/fetch-subjects.patch) | 35% | 11.8 µs against 12.7 at 200,000, which is within the noise. We had guessed that misses in the tables were most of the cost. |
| [Count a hop with three subjects as ten](../tried/weigh-hops.patch) | 25% | Worse. The window is smaller, and dead hops still make room. |
| [Answer a large turn in its own goroutine](../tried/answer-parties-aside.patch) | 37% | No gain, and 13.0 µs against 10.9 at 200,000 |
| Count hops until their receipts | Above | It helps. It is not merged, since it has had one run, and none of `real` or the simulation. It also shrinks the window for all hops to 1,024 a gate, so the two effects are not told apart, and it would stall a session whose bank dropped that many. |

## What to do next

1. Count hops until their receipts, and have the bank decline at once a hop that its gate will have given up.
2. Tell keepers that a bank serves from a goroutine that needs no lock and answers no calls.
3. To come near twice a plain call, most calls must not hop. A gate could hold a float for each busy subject, though that does nothing for millions of addresses that each call once.
