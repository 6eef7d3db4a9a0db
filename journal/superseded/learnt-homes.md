# A home is learnt from one burst

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** For buckets and windows of up to two minutes, each region is dealt the highest demand that it has lately seen, and the regions where the tenant bursts share the rest.
The log remembers which those are, and deals such a window whole. It stands. `quota/tuning/bursts.go` finds bursts, and `quota/tuning/home.go` divides the limit.

## The problem

A burst is over before a transfer can come. Weights followed rates, which forget a burst in seconds, and a usual region had only 52 to 57%.
Beside steady calls from elsewhere, a batch job got half of its calls. A prototype gave every home 93%, and took the units of those steady calls.

## Results

`TestMerchants` plays the real quota code in virtual time. These are percentages of within-limit calls allowed at the first try, with two gates a region, on a seed (101) that nothing was tuned on.
Each is the mean of nine limits of 100 calls or more, with 20 merchants each. The figures of e50cd542 come first.

| Merchants | Second burst | Later bursts | Steady calls |
|---|---|---|---|
| Jobs on the edge of a window, of 30 to 80% | 82.9, 100 | 83.5, 100 | |
| Fan-outs of 15 to 80% | 89.8, 100 | 90.3, 100 | |
| Bursts of 90% | 63.9, 100 | 66.0, 100 | |
| Movers | 82.5, 100 | 85.6, 100 | |
| Batch jobs beside steady calls elsewhere | 52.2, 99.9 | 49.3, 99.998 | 99.66, 99.98 |
| Bursts on top of steady calls at home | 81.6, 99.3 | 84.6, 99.98 | 99.91, 99.997 |
| Bursts in several regions at once | 89.6, 98.1 | 83.0, 99.2 | |
| Each burst in any of a few regions | **43.6, 34.7** | 50.0, 61.7 | |
| Steady, from 10 s after their region dies | | | 99.68, 99.68 |

With 1, 12 and 40 gates (seed 102, six limits), jobs, fan-outs and movers got 100% from the second burst. Bursts of 90% got 99.99% or more on every bucket, and 99.96% at worst on a window.

The lab's `merchants` ran once on real processes, with two gates a region, all on three busy cores. All 20 cells of learnt and moved homes got 100%, where c367350c got 56 to 99.95%.
Batch jobs got 100%, and their steady calls 99.99%. Declared homes on minutes got 99.82%, and jobs on the minute with a bucket 99.87%. The cause of those two was not found; the tail was 680 ms in that run.
With 12 gates a region there is no figure from real processes: 65 nodes did not fit on the three cores at hand.

## Who is worse off

- **A first burst in another region** gets about 2% of the limit, where it got 10%. So a tenant whose bursts roam loses more of its second, and gains from its third.
- **A tenant who bursts, and whose home dies,** loses up to 93% of the open window.
- **Steady calls beside a home, on a small limit.** Beside a declared home of 25 a second, or of a bucket of 50, they get 86 to 92%, and beside a learnt one 95% or more.
  With 40 gates and a burst of two seconds they get 98 to 99.4%.

## What each part gains

| Part | Without it |
|---|---|
| A region keeps what its own steady calls need, whoever asks | A burst's rate stripped the others. Steady calls beside a batch on 100 a second got 99.75%, and with it 99.97%. |
| A home's units are worth at least 0.1 call each | The home gave them away on a guess. Declared bursts on 100 a second got 99.48%, and with it 100%. |
| At a home, only gates whose calls wait are sent units | Units were on the move when needed, or at gates with no room. Bursts of 90% of a bucket of 1,000 got 95.4% on 40 gates, and with it 100%. |
| No weights are proposed while a peak may be a burst | Its rate was taken for steady. Movers' second bursts on 100 a second got 90%, and with it 100%. |
| A gate that stands in for the holder leaves the weights alone | It knew of no burst, and ended the home. Batch jobs on minutes got 99 to 99.7%. |
| Bursts have no say if steady calls take 55% of the limit | 25 a second in clumps at 80% got 90.6%, and with it 92.6%. |
| A rate that is not established moves no weights | Tenants in clumps put 1,965 records a second in the log, and with it 1,256. |
| A new home claims a bucket's units in the last second before its weights hold | The other regions dropped them. |

## What failed

- **Taking any peak that subsides for a burst.** Gates report in lumps, so steady tenants had false ones. 25 a second at 150% fell from 99.2% to 88.4%. A burst must now stand clear of the peaks that the tenant usually has.
- **The meters' rates beside a home.** Just after a burst or a clump they are ten times too high, and the weights went to and fro. The holder counts its own rate, without the bursts.
- **Replacing the rule of the usual region.** It is still needed for windows of over two minutes, for format 8, and for steady tenants on longer windows, whose region's death must not cost more than it did. So the code grew by about 700 lines.
- **Raising `plans-clumps`.** It got 97.77% in simulation, and gets 97.73%. Weights worked out from each tenant's true rates, and never changed, got 98.11%, so learning them better cannot reach 98.5% there.
  A tenant's first large clump looks just like a merchant's first burst. Ignoring bursts of under 16 calls gave 97.81%, and took batch jobs on 25 a second from 95% to 64%. With no learning of homes at all it was 97.98%.

`plans` is unchanged in simulation: 99.95% allowed, and 56 to 80 records a second in the log.

## When a home is learnt, and when it moves

This was true of 0.2.0.

- **A burst** is a tenth of the limit or more, sent within a few seconds, and well above the tenant's steady calls. The home is ready about 5 s after it ends, or within 15 s. A bucket must also have had time to refill.
- **A home lasts** while the tenant is idle. If the tenant goes on calling, it lasts for 25 hours after the last burst.
- **A home moves** with one burst in another region. That burst gets only about 2% of the limit, and the next gets 80%.
- **Steady calls in other regions keep their units,** and the home has that much less. Beside 2 calls a second in each region, the home of 100 a second has about 72.
- **A tenant that bursts in several regions** has its limit divided by the size of its bursts in each. If they come in turn and are each most of the limit, no division will do: [let them wait](../../docs/limits.md#let-a-burst-wait-for-its-units).
- **On a limit of under 50 calls,** the home has about 80%, so that each other region can keep a call.
