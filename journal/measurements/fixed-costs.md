# What a gate costs beside its calls

**Decision, which stands.** The HTTP and Envoy fronts stay as they are, and their three bars on CPU are missed. Most of what is over those bars is work that does not follow
the rate of calls: sessions, changes, quota's messages, and the wake-ups for each. We tried deciding Envoy's calls in batches and giving a gate fewer processors, and kept neither.

The figures are of 4795748, and those of the idle cluster also of 0bdf346. They were taken on eight cores of a virtual Xeon whose load average was 25 to 260, with the lab on the same cores. Under load the nodes' disks were in memory, which flatters keepers a little.
They are CPU times, from one or two short runs. The same build differed by a fifth between runs, so each option was compared within one run, between gates with the same traffic.
"A tenth" is 4M keys, 12,000 tenants, 30,000 rules and 500,000 sessions. Every answer was checked.

| What | Bar | Seen | |
|---|---|---|---|
| Five idle regions | Under 0.3 of a core | 0.17 to 0.19, with a daily limit or without | met |
| Envoy's `Check`, full size, 60,000 a second on five gates | 25 µs of a gate | 32 to 38 µs | **missed** |
| Plain HTTP, 35,000 a second on ten gates, at a tenth | Half of 85b82f1's CPU | 3.75 and 3.26 cores, against 3.00 and 2.59 | **missed** |
| Plain HTTP against nginx, at a tenth and 150,000 a second | nginx's figure | 0.52 of it | **missed** |
| The same at full size and 350,000 | | The cores could not both send and serve that many | not measured |

The idle cluster was measured on cores that other work kept awake. A quiet machine may pay more for each of its 3,000 wake-ups a second.

## Envoy

    tollgate-lab run FILE --protocol envoy --duration 120s    # steady's data, with 60,000 calls, 5,500 sessions and 50 changes a second

The gates took 2.2 cores in the first minute and 1.95 after it. These are profiles of 12 s at the end, as µs for each call:

| A gate's calls a second | 24,000 | 12,000 | 6,000 |
|---|---|---|---|
| Reading, deciding and answering, with the kernel's part | 10.3 | 12.1 | 14.0 |
| Quota's loop and its messages | 2.0 | 3.5 | 6.3 |
| Go's scheduler | 2.7 | 4.8 | 8.7 |
| Starting sessions, and the feed | 4.6 | 6.0 | 8.6 |
| All of the gate | **24** | **32** | **47** |

So a gate costs about 16 µs a call and 0.19 of a core besides, and it meets the bar from about 22,000 calls a second. While the cluster was cold, quota was 28% of the gates.

| Tried | Gain | Why it was not kept |
|---|---|---|
| Up to 16 calls from one read go to `Gate.CheckAll` together, as plain HTTP's do | 0.4 and 0.9 µs, in two pairs of gates | The gates' totals did not fall, and it took 100 lines and a copy of each request. |
| `GOMAXPROCS=2`, at a tenth | 15 and 18% of a gate | It would leave 27 µs. The gain is 0.04 of a core, and a gate with two processors has no room for a burst. |

*Wrong guess:* that cache misses were the gap, since full-size data had cost 10 µs more than small data. Deciding is only 3 µs, and a batch saves a quarter of that.

## Plain HTTP at a low rate

The two builds ran in turn for 30 s each, with 5,500 sessions and 50 changes a second. **Today's build was the dearer.** The [earlier comparison](../decisions/pacing.md#where-it-ended), at 0.8, had ten times the tenants,
and 85b82f1's keepers then took twice as much as here.

- **A compaction is the difference.** It came at the same point of each of today's runs, since all began from one saved disk, and took about 3 CPU-seconds at each keeper. In the seconds
  around it the cluster used 2.6 cores, which is about what 85b82f1 did. A flush holds keys from all over the table, so [every sixth rewrites the base level](../decisions/http-server.md#cutting-the-cost-at-full-size). Only a separate store for keys would end that.
- **With 200 calls a second, the same cluster took 1.57 cores.** That is over the bar by itself, so no change to the front can meet it.
- **The profile is flat.** The HTTP loop is 36% of a gate, Go's scheduler 20%, the feed 10% and quota 11%. Parsing a request is under 2%.

| Tried, on one gate of a region's two | Its CPU, against its neighbour's |
|---|---|
| `GOMAXPROCS=2` | 0.89, 0.88 and 0.89 |
| `GOMAXPROCS=1`, which [saves a keeper most](../decisions/keepers-waking.md) | 1.19 and 1.29. With one processor a gate has a goroutine for each connection, and no loop. |

## Plain HTTP beside nginx

    make compare SCALE=0.1 FLAGS='--rate 1.5e6 --duration 30s'

| At 150,000 a second | Cores | Decisions a CPU-second |
|---|---|---|
| A server that does nothing | 1.07 | 140,700 |
| nginx | 1.76 | 85,000 |
| Redis | 2.27 | 66,200 |
| Tollgate, all keepers and gates | 3.42 | 43,900 |

A second run of Tollgate alone had the same compaction, and outside it took 2.7 cores, which would be 0.66 of nginx's figure. Its gates took 2.0 of those, so they alone cost more than nginx.
In the busiest gate, system calls were 50%, sending alone 30%, and deciding 17%. Two gates had `GOMAXPROCS=2` in that run, and saved 7 and 9%.
