# Dividing a limit

**This no longer stands.** It describes the first design of quota, whose code is at 85b82f1. [The second design](quota-second-design.md) has replaced it.

The bound holds however a limit is divided. The division decides how many calls are refused that one central counter would have
allowed, and how many moves the log carries.

## Two designs, on the same traffic

- **Floors and a reserve.** Every region opens with a floor, and draws the rest as it needs it.
- **All by demand** (9b74c01). The whole limit opens in proportion to each region's recent demand. It has the same draws, returns and gates.

These are the real three tiers in virtual time, with two gates a region, random arrivals and commits of 85 to 235 ms
(`go test ./internal/escrow -run 'Admission|Hot' -v -full`). Moves are for each tenant and minute.

| Traffic | Floors: admitted | moves | Demand: admitted | moves |
|---|---|---|---|---|
| Many tenants by the minute | 100.00% | 5.1 | 99.45% | 47 |
| All of them change region | 100.00% | 8.7 | 99.43% | 10.5 |
| 80% of 1,000 a second | 99.96% | 39 | 99.96% | 62 |
| The same, in its first ten seconds | 99.95% | 546 | 97.50% | 675 |
| Over its limit, in one region | 100.00% | 35 | 100.00% | 22 |
| Wakes, and sends 80% of 6,000 in 3 s | 99.83% | 13 | 90.79% | 7 |
| 12 of 20 a minute, hopping regions | 97.48% | 5.2 | 59.90% | 19 |
| At its limit, and a 30% region dies | 91.18% | 42 | 70.08% | 130 |
| 400,000 a second on 500,000 a minute | 100.00% | 25 | 100.00% | 22 |

Demand is as good only for a tenant whose next window is like its last. We keep floors.

## What changed on the way

- **Standing shares are only for windows of 10 s or less.** In a longer one a floor outlasts a draw, so reporting demand buys nothing.
- **A draw that cannot be met stays in line in the ledger.** Returned units go on without another round trip, and when everyone is out
  nobody need ask again. That is why the hot tenant falls silent.
- **A reserve is no use to a small limit by the second:** the window ends first. Up to 8 calls a region are dealt out at once. With that and a
  steadier gauge, 15% of 10 a second went from 85% admitted and 436 moves to 97% and 14.
- Wrong guess: that a region about to run out should count as refusing, and that nothing else need change. With a gauge that took one call for a
  burst, it drained every idle region, and the nomad fell from 98% to 57%. The rule was right, and the gauge was not.
- Wrong guess: that rounding was what held small limits back. Giving the leftover calls to the neediest region gained half a point or less,
  except on a limit of 3, and was dropped.

## Equal chances

Standing shares were demand plus three deviations, scaled to fit, and each region then drew in most windows. Now (176873b) a region claims its mean demand,
from a gauge that remembers up to 40 s, and gets (√demand + margin)² with the widest margin that fits, so all are as likely to run out. A draw of
one call is not made, nor one by a region that has its fair part of a tenant that is over. The table above predates this.

| In virtual time | Before: admitted | moves | After: admitted | moves |
|---|---|---|---|---|
| 80% of 100 a second | 98.2% | 692 | 98.3% | 435 |
| 20 a second on 10 | 91.3% | 399 | 93.3% | 16 |
| 6 a second on 3 | 74.2% | 570 | 77.6% | 61 |
| 300 a second on 200 | 99.3% | 429 | 99.8% | 6 |
| The benchmark's tenants by the second, one gate; moves a second | 98.0% | 6,845 | 97.95% | 1,420 |
| Those of them that are over | 82.5% | 1,643 | 84.7% | 676 |

In the last two rows, "before" includes the cold start and "after" does not: with it, they are 97.7% and 83.8%. The best fixed division for them, by someone who
knows the rates, gives 98.2% and 84.4%. No draws at all within a window would cost 0.8 points, and save another 1,100 moves a second.

Wrong guess: that every region should be taken to get a trickle, claimed or not. That helps a tenant with a few calls a second, whose claims are mostly
noise, but it took 80% of 50 in one region from 99.4% to 98.1%. It now applies below 8 calls a window.

## On the running cluster

`tollgate-lab run lab/scenarios/quota/NAME.yaml`: two gates a region, `normal`, on a shared machine with three to ten times as many runnable
threads as cores. Where there are two figures there were two runs. No run overspent a window.

| Scenario | Figure | Bar | Got |
|---|---|---|---|
| `admission` | 3,000 tenants by the minute, who all change region | 99.8% | 99.97%, 99.96% |
| | 80% of 1,000 a second | 99% | 99.93%, 99.96% |
| | Half of 100 a second | 99% | 99.83%, 99.78% |
| | 80% of 100 a second | 99% | **97.7%, 97.6%** |
| | Over by the minute, spread or in one region | 98% | 100% |
| | Over 300 a second, spread or in one region | 95% | 99.8% or more |
| | Wakes and bursts | 95% | 99.7%, 97.8% |
| | 12 of 20, hopping | 95% | 97.4%, 97.4% |
| `hot` | Moves in a run | 200 | 47, 52. Watched in the first: 20 in the first 2 s, and none until the next window's. |
| | Bytes a second between regions, at 400,000 and 40,000 calls | level | 123.3 KiB, 123.1 KiB |
| `region` | That minute; later ones | 85%; 98% | 93.1%, 92.6%; 99.9% |
| | An hour; a day | 97% | 98.6%; 98.6% |
| `restart` | That minute; later ones; an hour; a day | the same | 93.4%; 99.9%; 99.1%; 98.1% |
| `standby` | The same | the same | 93.6%; 99.9%; 99.1%; 98.6% |
| `region`, `restart`, `standby` | The worst later window of 1,000 a second, at 80% | 98% | **89%, 96%, 97%** |
| `crowd` | 120,000 tenants at 100,000 calls a second: first time; over | 99.8%; 95% | **99.45%; 92%** |
| | Revocations, p99; allowed 100 ms after one | 400 ms; 0 | 399 ms; 0 |

In the second `hot` run the machine was so starved that a server doing nothing had a p99 of 148 ms, and the verifier reported `local` as broken
at one gate. It cannot tell starvation from waiting. That run is owed a quiet machine.

| What it costs | Calls a second | Between regions, all traffic | Quota's log entries a second | Moves a second | Decisions that waited |
|---|---|---|---|---|---|
| `hot` | 400,000 | 123 KiB/s | 1 | 1 | 0.13% |
| `admission` | 13,000 | 355 KiB/s | 88 | 400 | 6.0% |
| `steady --scale 0.05 --gates 2` | 100,000 | 1.0 MiB/s | 99 | 950 | 2.1% |
| `crowd` | 100,000 | 1.8 MiB/s | 96 | 7,500 | 17% |

Entries cannot pass 20 a second for each keeper. In `crowd` the edge of the minute took the busiest region's gates from about 0.3 of a core to 0.5 for
the few seconds before it, and its keeper from 0.5 to at most 1.

### Again, after equal chances and [handing over](small-limits.md)

One run of each, on the same shared machine with two to four times as many runnable threads as cores.

| Scenario | Figure | Bar | Got |
|---|---|---|---|
| `admission` | By the minute; 80% of 1,000 a second; half of 100 | 99.8%; 99%; 99% | 99.98%; 99.98%; 99.87% |
| | 80% of 100 a second | 99% | **97.8%** |
| | Over by the minute; over 300 a second | 98%; 95% | 100%; 99.9% |
| | Wakes and bursts; 12 of 20, hopping | 95% | 100%; 97.4% |
| `hot` | Moves; between regions | 200 | 31; 123 KiB/s |
| `region`, `restart`, `standby` | That minute | 85% | 92.7%, 97.6%, 96.7% |
| | Later minutes; an hour; a day (the worst of the three) | 98%; 97%; 97% | 99.96%; 98.6%; 98.6% |
| | The worst later window of 1,000 a second, at 80% | 98% | **85%**, 98.7%, 99.2% |
| `crowd` | First time; over | 99.8%; 95% | **99.6%; 92%** |
| `crowd`, `crowd --gates 1` | Decisions that waited | | 10%, 1.2% |

## The misses

**Small limits by the second.** A unit takes most of such a window to change regions, so the opening shares are nearly all there is. We worked out the
best fixed division for random calls spread 40/30/15/10/5, by someone who knows the rates, with the double charge at edges:

| Calls a second, on a limit of | 50, 100 | 12, 30 | 80, 100 | 5, 10 | 20, 10 | 6, 3 |
|---|---|---|---|---|---|---|
| The best fixed division | 99.97% | 99.4% | 97.2% | 89.7% | 95.8% | 83.5% |
| Ours, in virtual time | 99.91% | 99.1% | 98.2% | 89.0% | 91.3% | 74.2% |

At 80% of the limit, no fixed division reaches 99% below about 200 a second. Evenly paced calls get 100% at 80 of 100. Within the limit there is little to
gain without waiting on another region. Over it there were 4 to 9 points, of which equal chances won 2 or 3, and such a tenant also takes some 15 s to be followed when it changes region.
The crowd of `steady` has many of these: its one-second limits got 98.6% first time and 86% when over (81% before), and the whole 99.88% and 96.8%.

**`crowd`** gives 120,000 tenants a twentieth of their traffic, so most limits are near 10 a minute, a floor is one call, and two calls within 300 ms in
one region lose the second. About 0.15 points of its miss are 503s on the starved machine.

**Later windows by the second.** They are whole again 8 s after a region dies. The miss in `region` is the three in which it returns: 95%, 94% and 85%.
Its 30% of the calls come back in an instant, to windows that were frozen without it, and a tenant at 80% has next to nothing in reserve. The others must
notice that their calls have gone and return units, which takes most of a window. In virtual time the worst is 87%. Keeping a share for a region before
its calls are back would cost the others 8% for as long as they stayed away, so we do not.

## How much of a small limit can be had at all

We asked that before tuning any further. An oracle knows every region's rate, and once in each window sees every balance and deals again, at the best moment
(`go test ./internal/escrow -run Oracle -v -full`). A move through the log takes about 300 ms. One straight from region to region, which we do not have, would take about 100.

| Calls a second, on a limit of | 160, 200 | 80, 100 | 5, 10 | 20, 10 | 6, 3 |
|---|---|---|---|---|---|
| The bar | 99% | 99% | 99% | 95% | 95% |
| The oracle, with no move | 98.9% | 97.5% | 89.9% | 96.5% | 84.7% |
| If a move takes 300 ms | 99.6% | 98.5% | 91.6% | 97.0% | 85.0% |
| If it takes 100 ms | 99.7% | 99.0% | 93.0% | 98.0% | 86.4% |
| Ours, in virtual time | | 98.3% | 88.9% | 94.4% | 79.1% |

The oracle is not a proof, since it moves only once. But it says that with calls at random over five regions, 80 on 100, 5 on 10 and 6 on 3 are out of reach of anything that
answers without waiting, and that we are within a few points of it. It flatters itself on tenants that are over, whose calls at an edge need a unit of both windows.

- *It showed one thing to gain.* Over its limit, a tenant's shares were in proportion to demand, which gives a quiet region a unit that a busy one would more surely use. The margin of
  equal chances may now be a little negative. That took 20 on 10 from 93.3% to 94.4%, and 6 on 3 from 77.6% to 79.1%.
- *Wrong guess: that the double charge at edges was the gap.* Two calls a whole window apart on one gate's clock cannot share a true window, so a unit spent at one edge could be
  spent again at the next. Before building that we set the tolerance to zero, which is the most that it could give: 80 on 100 got 98.7%.
