# Why tenants over their limit got under 95% of it

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** A region values a unit that it asks for by the chance that it will be needed, and discounts the transfer's delay only if its own units would run out first.
The constants were then tuned again, on traffic with spikes. Above ten gates, the budget for messages between regions grows with the cluster.
In virtual time this takes the share of an exceeded limit on `plans` from 94.8% to 95.5%, with a third fewer messages between regions.
[At full size](../measurements/performance-until-c367350c.md#at-full-size) the benchmark then measured 95.17 to 95.22%, so its runs count, with little to spare. On 48 gates the share went from 92.4% to 95.9% or more.
The constants have [since been tuned again](cheaper-trading.md).

## The problem

A run counts only if tenants over their limit get 95% of it. At full size, `plans` gave them 94.1 to 94.9%. Smaller runs gave 96.1%, and the simulation 96.5%, so we could not see the miss anywhere that was cheap.

No tenant of `plans` is over its limit on average. The windows that are over belong to tenants with 25 a second, who send 17 to 20 and exceed it by chance, about 100 times a second in all.
Such a window loses about half a unit at its edge, since a call in the last 25 ms of a window is charged to the next one too. So nothing can give more than about 98%.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The budget between regions is spent in the busiest region | Three alternating full-size runs, with the budget and with three times as much | 94.64 to 94.74% against 94.53 to 94.69% |
| The holders' budget for looks is spent | A run at 6% of the size, with 6% of both budgets | 96.07% |
| The weights have not settled after 20 s | The full-size runs, five seconds at a time | Flat from 10 s on |

## The cause

We listed every window that was over in those runs. Nine in ten lost 0 to 3 units, as in the simulation. The others lost up to 16 of 25, and the worst belonged to tenants who usually send two calls a second.
These were spikes. The lab aims 0.2% of its calls at keys that it has just changed, and as many at sessions that it is ending, from all five regions. At full size that is 40 calls for each entry, half of them within 150 ms.
No transfer is that fast. In a smaller run the same changes get fewer calls each, and there is no spike.

With those calls added, the simulation gave 94.78%, close to the benchmark. We left the lab's traffic and its measure as they were, since real tenants have spikes too.

## Options

These are from the simulation, on one tenant in eight for 60 s, with two gates a region. Chance moves the first column by about 0.1.

| | All windows that are over | Quiet tenants' spikes | Messages between regions, a second |
|---|---|---|---|
| Before | 94.78% | 87.9% | 63,000 |
| Seventeen changes of the constants | 93.60 to 94.84% | 87.2 to 88.5% | 56,000 to 96,000 |
| Count the asker's need twice | 94.40% | 87.5% | 91,000 |
| Discount the delay only if the region's own units run out first | 95.03% | 87.9% | 72,000 |
| **The same, and ask later and less readily** | **95.51%** | 88.0% | **41,000** |

The old formula cut a unit's value by the part of the window that it would spend on its way. With 250 ms left that halved it, though the unit would be needed only in the last 50 ms.
The constants had been tuned to make up for that by asking early, when the estimates are mostly noise. That is why no single constant helped until the formula was mended.

Nothing that we tried helps a spike. The gain is all in the ordinary windows, which now leave room for the spikes.
Of the 66 cells of the precision table, most gained, by up to 0.6 of a point. Three lost more than 0.1: 10 a second that moves, and 20 a minute that moves or comes in clumps, by 0.2 to 0.5.

We could also have named a call at a window's edge by the later of its two windows. That should raise the figure by over a point without allowing one more call, so we did not.

## The budget

At 10M calls a second, five times as many tenants are near a limit, and [the fixed budget was spent](../measurements/ten-million-again.md). With the new formula and one gate a region, the simulation gives 95.5% there with the fixed budget, and 97.1% without the budgets,
when it sends 2.6 MB a second. So each gate now keeps the part that it would have among ten. Messages still follow what tenants need, and the budget is only their ceiling.

A larger budget also changes a cold start. With three times as much, 99.86 to 99.88% of calls were allowed first time over a whole run of 50 s, against 99.63 to 99.65%.
But p99 rose from 7.7, 8.6 and 11.7 ms to 9.3, 11.5 and 11.9. Overload should cost precision and not latency, so ten gates keep the budget that they had.
