# A rehearsal on twenty gates

**Twenty gates on separate machines decided 2M calls a second, with untagged keys and no routing, and gave no wrong answer. They missed the bars on the cold start and on the tail, so 40 and 100 gates were not run.**
[The question](../decisions/scale-lab.md#the-question-for-separate-machines) of whether the cost of a decision levels off by 100 gates is still open.
The runs found one cause of refusals in a cold start. [A change for it](#polls-that-wait) was tried in the last run, and stands.

| What | Bar | 865ade6d | With polls that wait | |
|---|---|---|---|---|
| Wrong answers and overspent windows | None | None in 500M calls | None in 460M | met |
| The cold run counts, with no `stale` | 99.8% first time, and 95% of an exceeded limit | 99.94% and 96.4% | Not run | met |
| Allowed in the first 10 s | 99% | 98.25% and 97.99% | 98.87% | **missed** |
| Decisions a CPU-second, against ten gates | 40%, on 100 gates | 82%, on 20 | | open |
| p99.9 | Within 3 ms of the floor | 150 ms over 28 | 32 ms over 9, in 9 s only | **missed** |
| A region loses power: `stale` elsewhere | None | None | None | met |
| Allowed first time, from 10 s after | 99.9% | 98.32% | 99.91%, but 99.89% in the first 5 s of that | **missed,** and then narrowly met |
| Its neighbour's p99 | 20 ms | late | 23 ms | **missed** |
| It is ready again, from empty disks | 30 s | 77 to 81 s | 24 to 26 s | **missed** once in two |
| Allowed first time, from 10 s after | 99.9% | The run had ended | 99.91% | met |
| Its p99 then | 20 ms | | 62 ms | **missed** |
| Twenty empty gates of one region are ready | 30 s | 42 to 51 s | Not run | **missed** |

**The promise Local was broken in both runs with a failover,** by 18 findings and by one. All but one were at a gate whose host withheld half of its cores or more for part of the run. Every other promise that was tested held.

## Method

The data was `plans` at full size, and the round trips those of `normal`. Each run began with the keepers' disks put back, and with empty gates. Each figure is of one run, and no run is left out.
Keepers had 8 cores. Gates had 6, or 8 in us-west, and a generator beside each. For a failover, us-east's generators ran on three other machines, with no added delay to any region.

- **The regions had 9, 4, 3, 2 and 2 gates,** since owners begin at nine. Homes were weighted to give each gate 100,000 calls a second. So the region that died had 45% of the calls. Ten gates were 4, 2, 2, 1 and 1.
- `scale/ten-million-cold.yaml` was cut to 60 s. `scale/peak-failover.yaml` ran for 160 s, which proved too short, and then for 230. The power failed at 30 s, behind a silent cut, and returned at 90.
- The record was verified in parts, by tenant, and the parts' calls add up to what was sent. Shares of calls allowed are of the whole cluster. CPU is that of the gates' processes, and leaves out the virtual network.
- **The hosts were crowded.** They withheld 1.1 to 1.8 cores from the average gate's machine in the first three runs, and 0.5 to 0.9 in the last, which had other machines. So the tails say little, and the last run's gains are not all the change's.
  Processors also differ by up to twice, and the network takes 2 ms for a round trip.

## What a decision costs

| From 20 to 60 s, at 865ade6d | 10 gates | 20 gates |
|---|---|---|
| Seed | 184537476376 | 501695964770 |
| Thousand decisions a CPU-second | 193 | 159 |
| The same in a region of 1 gate; 2; 3; 4; 9 | 206 to 292; 197 to 202; none; 171; none | none; 191 to 247; 163; 161; 140 |
| Allowed first time; share of an exceeded limit | 99.94%; 96.4% | 99.94%; 96.4% |
| p50, p99 and p99.9, in ms | 1.8, 166, 291 | 1.6, 48, 150 |
| The same in the quietest region | 1.2, 4.3, 10.9 | 1.2, 3.0, 6.6 |
| The floor's p99.9, in ms | 41 | 28 |
| Calls that left their generator over 2 ms late | 24% | 10% |
| The busiest keeper, in cores | 0.3 | 0.5 |

In the region of nine, 13% of calls hopped, at 2.8 charges a message, and 0.25% waited for units. In the region of four among ten gates, 1.1% waited.

| The profile of a warm gate among nine, which took 6.3 µs a call | Share |
|---|---|
| Deciding and charging its own calls | 29% |
| The courier, and resuming the calls that waited | 35% |
| Of that, answering others' charges; writing its own; reading receipts; resuming | 16%; 7%; 8%; 8% |
| System calls, across all of the gate | 28% |

So the hop adds about 2.2 µs to the average call, or 17 µs to one that hops, and most of that is paid for each message. With forty owners the messages would be emptier. That is reasoned, and not measured.

**Owners spread one slow machine's tail over its region.** The gate among nine whose host withheld nothing had a p99 of 26 ms. Quiet gates in regions with loans had 3 to 8 ms, even beside a starved neighbour.
The likely reason is that the calls which hop in one turn are answered together, after the slowest owner's receipt.

## The cold start

| Percent allowed in each second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 gates | 97.0 | 98.6 | 99.1 | 99.5 | 99.7 | 98.3 | 99.0 | 99.2 | 99.5 | 99.9 | 98.97 |
| 20 gates | 92.4 | 97.1 | 98.5 | 99.0 | 99.4 | 98.3 | 98.9 | 99.3 | 99.7 | 99.9 | 98.25 |
| 20 gates, polls that wait | 94.5 | 98.0 | 99.0 | 99.3 | 99.7 | 98.9 | 99.7 | 99.8 | 99.9 | 99.9 | 98.87 |

Nearly all refusals were `share_empty`. A cold gate among nine took 1.1 cores, with a flat profile in which the holder had 9%.

- **The budget between regions is short where gates are few.** The lab gives every region about as many small tenants, and the budget is for each gate. A gate among two sent 189 kB a second, and one among nine 65.
  In simulation, four times the budget took 99.60% to 99.85%. Four times the looks, or twice the belief in a surge, gained nothing. The budget is a documented bound, so we left it.
- **The region of nine refused 68,500 calls in the first second,** far more than the simulation suggests. We did not find why.
- **A second dip comes at 5 s,** when every tenant has its first review. Their polls empty the budget, and trades stop.

### Polls that wait

Some polls can wait while the budget is scarce. These figures are in virtual time, with one in 40 of the tenants of `plans` and their part of the budget. The first two columns vary by about 0.05 between samples.

| Whose poll waits | First 10 s, with 2 gates a region | With 4 | Clumps, from 30 to 60 s |
|---|---|---|---|
| Nobody's | 98.24 | 99.47 | 97.77 |
| Any tenant's whose steady calls fit its share | 98.80 | 99.64 | 96.99 |
| One that would only name a usual region | 98.27 | 99.57 | 97.61 |
| Any tenant's that has not traded yet | 98.69 | 99.60 | 97.64 |
| **The same, unless its calls come in clumps** | 98.64 | 99.59 | 97.79 |

Clumps keep the budget scarce for good, and only new weights help them, so the second row starved them. We chose the last, which costs them nothing. The last run had it on top of 4b380cc4.

## The region's death and return

The seeds were 608878519320 and 840292286714. The lab's clients chose among us-west's four gates unevenly, so those got 400,000, 100,000, 500,000 and 300,000 calls a second.
In the first run the host withheld 5.4 of the first gate's 8 cores, and that gate alone shed 1.26M calls from 40 to 90 s. In the second no gate shed any then, and their p99s were 33, 22, 17 and 11 ms.
In each 5 s from the death, that run allowed 84.3%, 99.35%, 99.89% and 99.92% first time. The first figure includes the calls that were sent to the dead region.

**The empty keeper took 59 and 61 s to be ready.** Meanwhile its gates asked us-west's keeper for snapshots. In the second run they were ready after 24 to 26 s.
In the first they had not finished after 58 s, when their own keeper became ready. **They then dropped what they had, and began again from that one,** which took 20 s more. A gate [now keeps a snapshot that is nearly loaded](../decisions/gate-failover.md#a-snapshot-that-is-nearly-loaded). We do not know whether these were.

In the second run, 99.00%, 99.85% and 99.91% were allowed first time in each 5 s from the return. The region answered `quota_unavailable` 51,000 times in its first 13 s.
From 205 to 212 s one of its machines lost 4 of its 6 cores to the host, and every gate of the region had a p99 over 50 ms.

## Twenty empty gates

With no added delay, twenty gates on one keeper were ready after 42 to 51 s. A gate alone with its keeper took 9 to 14 s. Nine took 13 s, 16 to 22 s and 31 to 39 s in the three runs that began with nine.
Twenty snapshots are 15 GB, which left the keeper at about 320 MB a second. [Earlier, twenty were limited by their keeper's link](ten-million-again.md#empty-gates), at 800 MB a second.
We did not time plain downloads this time, so we cannot rule out that the product has become slower. The bar needs over 500 MB a second from one keeper.
