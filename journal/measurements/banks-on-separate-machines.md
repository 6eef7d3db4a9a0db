# Banks on separate machines

**100 gates took 10M calls a second with no wrong answer, and passed 98.7% of good calls first time when warm. The goal is 99.9%, so the run does not count.** Nor does any other on this page.
Each region's bank is what stops it. Its one lock was 92% held, and [another page](../decisions/large-regions.md) says what was mended and what remains. [Later runs](banks-at-full-size.md) had all the keys.

**The question** was whether one bank serves 38 gates at 100,000 calls a second each, and five serve 100, and what gives way first. One machine of 32 cores cannot say, since the gates and their generators need 60 to 150.

## The method

Each node had a virtual machine of its own (AMD Zen 4), with 4 cores for a keeper and 6 for a gate and its generator. Regions had the round trips of `normal`, and a region's own took 1 to 2 ms through tunnels.
The traffic was `real` from cold, with no routing: `lab/scenarios/scale/real-one-large-region.yaml` and `real-ten-million.yaml`. All runs had 120,000 tenants and 300,000 rules. **Only the two marked so had 40M keys and 5M sessions. The others had 2M and 100,000.**
The lab's `seed`, `drive` and `split` played them, and each machine verified a part. `play` was not tried. Runs 4 to 9, and the loss of a region, had a few counters added to the bank.

**The hosts were shared, and withheld from nothing to 77% of the time that a machine wanted,** changing from minute to minute. Processors differed by about two to one. Each row is one run, and two rows can differ for no other reason.
The verifier was not told of the hosts' stalls, so it excused no slow call.

## Every run without a fault

Warm is from 20 s. *Withheld* is of the 6 cores of a gate in us-east.

| | Gates; calls a second | What was new | First try, %: first 10 s; warm | Of an exceeded limit, % | Thousand a CPU-second | Warm p50, p99, ms; the floor's p99 | Withheld | *Local* held |
|---|---|---|---|---|---|---|---|---|
| 526698ad | 38 + 8; 5.85M; full size | | 55; 84 | 67 | 67 | 93, late | | No |
| 0 | 10; 1M | 561097c4 | 83.2; 99.46 | 97.8 | 123 | 1.7, 156; 12 | 1.5, and 4 elsewhere | Yes |
| 1 | 38 + 8; 5.85M | 561097c4 | 33.3; 34.0 | 49 | 43 | Late; 9.7 | 0.9 | No |
| 2 | The same | Fewer lows and reports, and readers wait outside the lock | 50; 39.9 | 57 | 48 | Late; 4.3 | 0.4 | No |
| 3 | The same | The feed goes first | 42.2; 87.4 | 72 | 140 | 1.7, late; 5.8 | 0.5 | No |
| 4 | The same | Hops run before each slice | Under 45% decided | | 32 | Late; 10 | 1.0 | Not verified |
| 5 | 38 + 20; 5.85M | No months in hops, fair slices, and flushes that gather | 85.7; 94.7 | 92 | 173 | 1.3, late; 3.6 | 0.2 | No |
| 6 | The same | b254ef1e: no hunches when behind | 90.2; 96.7 | 96 | 137 | 1.7, late; 9.3 | 0.5 | No |
| 7 | The same | fdcec7b6: lanes share by bytes | **94.2; 99.29** | 99.1 | 143 | 1.6, 63; 5.8 | 0.4 | Yes |
| 8 | 100; 10M | 815221c5 | 92.9; 95.2 | 96 | 146 | 1.7, late; 12 | 0.8 | No |
| 9 | The same | Claims are repeated, and banks leave crowded hosts | **94.6; 98.69** | 99.0 | 142 | 1.7, late; 9.7 | 0.8 | No, twice |
| 10 | 40 + 20; 5.85M; full size | 37948ffa | 92.7; 97.6 | 97.7 | 127 | 1.9, late; 11 | 1.1 | No, twice |
| 11 | The same | f9153164, the last | 87.4; 94.8 | 91 | 128 | 2.0, late; 16 | 1.6 | No |

Percentiles that are not late are of the decided calls.

- **No answer was wrong, and no window was overspent,** in the 2.9 billion calls of these runs that were verified. In run 4 two generators gave no record, so nothing was.
- ***Local*** broke where nine in ten of some kind of answer at one gate took 50 ms. In the stories that we read from run 5 on, those were 429s, which wait for a busy bank.
- **Run 11 does not show that the last build is worse,** or better. The hosts were at their worst, the keeper of us-east lost 2.3 of its 4 cores, and generators fell 5 s behind. It also had 30,000 `stale`. With such hosts, 100 gates were not run again.
- **A call cost no more in a large region.** Clusters of 10 or 12 gates made 110,000 to 133,000 decisions a CPU-second, and runs 7 and 9 made 143,000 and 142,000.
- **The median gate's p99 was 51 ms in run 7,** where the goal is 3 ms over its floor.

## Where the time goes at 10M a second

This is run 9. When warm it took **69.7 cores, and [the limit](where-the-time-goes.md#the-limit) is 10.7:** 0.21 µs a call, 0.06 of a core for each gate, and 0.025 for each node, on a faster processor.

| Phase | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|
| A keeper is ready | 4.0 s | 4.9 s | 4.9 s | None stood out. |
| An empty gate is ready | 9.0 s | 9.3 s | 9.4 s | None stood out. |
| A gate gives under 1% no decision, for 3 s | 11 s | Never | Never | 14 gates never did. Their hops were given up. |
| A gate has answered 99% of its decided warm calls | 58 ms | 85 ms | 299 ms | Not traced gate by gate. Generators ran 131 ms late at p99.9. |

| A warm call that was decided, in ms | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| From when it was due | 1.65 | 78 | 163 |
| The generator was late by | 0.32 | 26 | 131 |
| From socket to socket | 1.27 | 63 | 106 |
| The floor | 0.51 | 9.7 | 22 |

| Cores, warm | Computing | In the kernel, mostly sending | Queued for a core | On disk | Withheld | The machine idle | Hops a second |
|---|---|---|---|---|---|---|---|
| A gate among 40 | 0.40 | 0.12 | 0.12 | 0 | 0.82 | 3.8 of 6 | 7,300 |
| A gate among 20, in us-west | 0.48 | 0.16 | 0.16 | 0 | 0.98 | 3.5 of 6 | 10,800 |
| The bank of 40 | 1.33 | 0.28 | 0.68 | 0 | 0.12 | 2.7 of 6 | |
| Its keeper | 0.45 | 0.11 | 0.16 | 0.02 | 0.01 | 2.7 of 4 | |

**Machines mostly waited, and for one lock.** Of each second, the bank of 40 held it for 0.63 s over its gates' messages, 0.09 s weighing asks, 0.10 s on flushes and sending, and 0.12 s on the rest. It answered 200,000 of the 290,000 hops that its gates wanted.

## Faults

| Fault | The cluster | Goal | Measured |
|---|---|---|---|
| A gate stalls for 50 ms in every 250 | 4 gates in its region | The others' p99 rises by under 1 ms. | **Not resolved** against the hosts' noise. It was 6 to 11 ms, between 16 to 21 before and 4.3 after. |
| A keeper does | The same | The same | **Not shown:** 9.3 ms, against 4.3 just after, with floors of 4.3 and 1.4. Small months wait for it, as a backup. |
| The bank does | The same, twice | It is replaced. | **Missed.** It stayed, and the others' p99 was 30 ms or more. In the first the rule wanted a backup four times as steady. In the second the other gates' hosts withheld 1 to 3 cores. |
| All five banks do | 10 gates | The same | Two were replaced, in about 3 and 4 s. The other three had only backups with 62 to 76% withheld. |
| The busiest region goes dark for 25 s, and returns empty | 56 gates at 4M a second, with 24 in the neighbour | No `stale` elsewhere, and 99.9% from 5 s after each move | No `stale` elsewhere. **Missed:** 96.6% before, 87.6% meanwhile, and 93.4% from 15 s after its return. The neighbour's bank got twice the small tenants. |
| A bank, its gate backup and its keeper lose power together | 4 gates in the region | Every promise | All held, over 84M calls. A new bank began in 4.5 s, and the two other gates gave almost no decision for about 6 s. |
| Forty empty gates start at once, at full size | Runs 10 and 11 | 20 s | **Missed:** half in 17 s, 90% in 22, and the last in 45. In run 11 most took 40 s. 526698ad took 42 to 86. |
| A gate restarts from its disk under load, at full size | Run 11 | 3 s | **Missed:** 15.8 s, once, on crowded hosts. Not traced. |

The region went dark by pausing its processes, which were then killed and wiped. Its calls got no answer for the first 5 s. Its generators stayed where they were, so their calls then took 60 ms more, and *local* broke. One part of 56, with 6% of the calls, was not verified.
The loss of power was real: the three machines were cut off, and lost what they had not synced. One more run with slow nodes is void, since four of its generators did not start.

## Until it breaks

One run on ten gates had these in turn, on f9153164. Its plans were sized for its last step. No answer of 171M was wrong, and every promise held.
Two gates had about 75% of their time withheld, and shed calls throughout. So the figures are the share of calls that the other eight shed, or had no quota for.

| Load | No decision | |
|---|---|---|
| 1M a second | 0.01% at most | |
| One tenant adds a third of all calls | The same, but for 0.1% at one gate with 63% withheld | Most gates took under 0.1 of a core more. |
| A plan of 100,000 tenants is raised | 0.01% at most | Nothing showed. |
| 400,000 a second at each gate | None at four gates with up to 16% withheld, and 0.4 to 9% at the other four | A gate took 1.2 to 1.9 cores. Those that shed were not traced. |

**So it stops at the bank, and not at the gates.** What loads a bank is the calls of tenants too small for a float. A gate's own limit was not found.
