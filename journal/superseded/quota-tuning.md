# When to ask for units, and when to move the weights

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** A region that expects to run short *asks* the regions that seem to have most to spare, and each of those gives the
units that are worth more to the asker than to itself. Weights move through the log only after a poll of the other regions. Everything
is driven by calls, so an account that gets none costs nothing. This stands. The constants are in `quota/tuning/params.go`, and
`quota/testdata/table.txt` shows what they achieve. The value of a transfer and the budget were [changed later](over-the-limit.md), and tenants who burst now have [homes](learnt-homes.md).

## The problem

An earlier study had a planner that met the bars on precision. Each region told every other region how it stood, all of them worked out
the same best division up to a hundred times a second, and the givers pushed. That costs tens of microseconds an account each time, which
120,000 accounts cannot afford. It also assumed that a holder sees every call of its region, and ours sees one gate's.

Asking costs two messages for a trade, where telling everybody costs about twenty, and no two regions can give for the same need. Its
weakness is that the asker's picture of the others is old. We did not build the planner that pushes. We compared with its published
figures, and end from level with them to 1.3 points below.

## What was tried

All figures are from the simulation in `internal/quota`, with two gates a region, in percent of what one central counter allows.
The three columns are the cells that were hardest to bring over their bars.

| Step | 10 a second, even, 80% (bar 86.5) | 25 a second, even, 150% (97.5) | 100 a second, moving (97) | Bars missed, of 66 |
|---|---|---|---|---|
| First version | 84.99 | 96.50 | 96.26 | 10 |
| Hope that another region has spent less than its rate says | 85.79 | 97.47 | 96.48 | 6 |
| Believe a surge less readily where the steady rate is well known | 86.02 | 97.68 | 95.77 | 5 |
| Count in full on what has been asked for; ask for smaller gains; a giver that has fallen silent gives more than was asked | 86.58 | 97.64 | 96.75 | 3 |
| Wait out the edge of a window; retune | 87.14 | 97.98 | 97.27 | 0 |

- **Asking several regions for the same unit did not help.** We guessed that it would hide a failed request's round trip. Counting on
  only 30% of each request took 10 a second from 86.0 down to 84.1, because the asker then took other regions' last units.
- **A surge is two different things.** With a threshold of 3.5 standard deviations in place of 2.5, even traffic at half of 10 a second
  gained 0.4 points, and a tenant that moves lost 1.7. One threshold could not serve both, so it now depends on whether the region has a steady rate.
- **The giver knows first that a tenant has moved.** A trace showed the new region's estimate climbing for 300 ms, while the old one sat
  on 60 units with no calls. Guessing at the asker that its surge had come from elsewhere changed nothing measurable, and was removed.
- **The edge cost more than we thought.** In the first 25 ms of a window a call needs a unit of the old window too, since clocks may
  differ. At 150% of 10 a second, one refusal in eight fell there. Such a call now waits for the 25 ms to pass, unless its tenant is
  flooding. That is a new kind of wait, and we judged it better than a 429 and a second's delay.

## The budget, and a wrong guess about priority

Bytes between regions are held to 2 MB a second by a token bucket at each gate, and the least gain that is worth a request rises as the
bucket empties. At first we gave polls the lowest priority, since they save no call at once. That was exactly wrong. On `plans` every
tenant starts with even weights and asks for transfers in every window. The transfers took the whole budget, no poll was ever sent,
and the weights never moved: 99.3% with smooth calls and 92.0% in clumps, for ever. With the last quarter of the budget kept for polls,
they are 99.94% and 97.8%. On 100 gates, replies then starved the polls of small regions, so [the asker now pays for them](../measurements/ten-million.md#the-second-attempt-small-regions-could-not-afford-to-poll).

The log was then still taking 15,000 records a second, against a bar of 1,000. We suspected noisy rates, and raised the thresholds to no
effect. A count by kind showed one bug: a usual region with 13 of 25 units had a *weight* just under half, so it proposed itself again at every
review. With that fixed it is under 100.

## What the table did not show

The table has only steady traffic. Tests that tell one merchant's story, on every length of window and with 1 to 20 gates a region,
failed about 170 times at first (`burst_test.go`). They found these:

- While one region was refusing a burst, the four idle ones passed the remaining units round among themselves, and drew the reserve to
  top themselves up. Now a region with no calls asks for nothing, and none claims its resting part back until 3 s after another needed units.
- Calls that were allowed during a burst were taken for its retries, so too few units were fetched.
- A former usual region took its weights back as soon as the new one fell silent.
- A waiting call's report could cross the holder's order again and again, until the call gave up with units in its region.

## Left as it is

In clumps, `plans` uses the whole budget, and the log still takes about 4,000 records a second in the second half of its first minute.
We have not run it for long enough to see where that settles.

## The precision of windows

This was true of 0.2.0.

These are percentages of what one central counter would allow, with five regions, two gates in each and no retries. Calls come
at random, spread evenly over the regions, which is the hardest case. A tenant with a home region gets more.

| Limit | Half of it used | 80% used | The most that any limiter can get at 80% | 150% used | Changing region every 10 s, at 80% | In clumps at home, at 80% |
|---|---|---|---|---|---|---|
| 1,000 a second | 100 | 100 | 100 | 100 | 97.3 | 99.6 |
| 100 a second | 100 | 98.6 | 99.9 | 99.8 | 96.9 | 95.5 |
| 25 a second | 99.0 | 93.8 | 98.3 | 97.0 | 94.9 | 92.1 |
| 10 a second | 91.7 | 86.3 | 91.9 | 89.8 | 92.7 | 89.6 |
| 600 a minute | 100 | 100 | 100 | 100 | 100 | 100 |
| 20 a minute | 99.4 | 96.9 | 97.7 | 98.4 | 98.1 | 93.6 |

The column "The most that any limiter can get" holds for any limiter that never exceeds its limit and never waits on another region, even one that knows the rates.
So **a small limit by the second divides badly**. Prefer 600 a minute to 10 a second, or send such a tenant to one region.
`lab/scenarios/quota/precision-seconds.yaml` and `precision-minutes.yaml` measured this table on a running cluster. The limits by the second show the worst of three runs. They are of an earlier build, from which this one differs by under a point in simulation.

Transfers between regions are held to 2 MB a second in all, or to 200 kB a gate if there are more than ten gates. When tenants would use more, the transfers that save
the fewest calls are left out, and small limits become a little less precise. Nothing else is affected.
