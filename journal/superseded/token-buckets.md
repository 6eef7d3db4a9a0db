# Token buckets

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** A bucket is an account with windows of a second, whose unused units carry over. What a gate may carry is its *room*, and
all rooms add up to the burst less a little over two seconds' refill. Room can be lent with units for up to 8 s. It stands.
`internal/quota/grant/bucket.go` has the argument for the bound. A full bucket now [spends its next second early](early-refill.md).

## The problem

People sell a rate and a burst. The bound must hold for any span, with no call waiting on another region, and without a second
mechanism for moving units. A model showed that carrying over is enough, if late messages are dropped, new gates start empty, and an idle gate is
credited only what it was really dealt. It did not cover clocks, edits, or a bucket that gains less than a call a second.

## What the model lacked

- **Clocks.** Two gates that are 25 ms wrong in opposite directions put three windows into 0.95 s. So the carry is smaller by 50 ms of refill.
  If that leaves none, a call near an edge pays both windows, as for any limit.
- **Slow refills.** 10 a minute is a sixtieth of a call a second at each of ten gates. So a bucket counts in fine units: its window's seconds times 1,000 to the unit.
- **Retries.** A transfer comes within 200 ms, and the retry a second later. By then the receiver would have been trimmed to its own room.
  So room travels with the units, and goes home at every eighth second. We also considered giving each unit the time at which it expires. That makes the bound obvious, but a
  gate would hold a list of lots, and a full bucket's oldest units would expire on their way.
- **A new bucket** would have been empty for minutes. It now starts full at the gates that are dealt its first window. A deleted bucket's account is kept until it would have filled.
- **A burst of one** could never pass, since a second's refill is kept back. Such a bucket gets two seconds more of room, and each call pays two seconds more.
  30 a minute with a burst of one therefore allows at most 15.

## Precision

`internal/quota/testdata/buckets.txt` is the whole table. These are percentages of a central bucket, at 80% of the rate with no retries.

| | 10 a minute, burst 20: even | At home | Burst 5: even | At home |
|---|---|---|---|---|
| Traded like a window of a second | 92 | 76 | 33 | 29 |
| A region tops up after each call | 75 | 95 | 48 | 37 |
| And its share is pooled at its holder | 93 | 100 | 48 | 37 |
| **And its usual region gets 57%** | 92 | 98 | 44 | 83 |

Topping up made even traffic worse at first. We guessed that a holder would not give a gate part of a call, and that was wrong. Counting showed that a fifth of all units
were trimmed: the holder gathered its region's units, and had room for only half of them when the loans ended.

On a running cluster (`quota/precision-buckets.yaml`) the first two columns were 93 and 98. At 150% it allowed 76, where the table has 87. The central
bucket had not yet drained in that run, which may be the reason.

With a burst of five, one region of five has room for 0.8 of a call, and can never keep one. Only the weights help with that.

## Checks

`TestNoHistoryOverspendsABucket` plays the adversary of [quota-safety](quota-safety.md), with moves that drain both sides of an edge and that siphon one gate into another.
We broke the code in twelve ways. The first adversary found eight in 1,000 histories. With the siphon it finds ten in 500, and the eleventh, a loan that outlives a
change of the deal, was found only by the first. It has never found the twelfth: crediting a gate that was cut off during an edit by the new terms. That rule rests on reasoning.

The lab's verifier checks every span by the clients' clocks, and `faults/plans-and-buckets.yaml` plays that under faults.

## Still wrong

A gate that stops cleanly does not hand over its part of a bucket, and its successor starts empty. A slow bucket's share also starts empty wherever its holder changes.
Handing over would need room that outlives a gate, which is what long windows have a broker for.

## What a user sees of a bucket

This was true of 0.2.0.

- A new bucket is full, even if no gate was running when you put it. The most that passes at once is the burst less 50 ms of refill (twice `clock_tolerance`), rounded down: 295 calls, for 100 a second with a burst of 300.
- A bucket is divided like any limit, so a new tenant can send a fifth of its burst to one region at once, and [90% from then on](../../docs/limits.md#what-burst-passes).
- A deploy, a cut or a change of shares leaves the units in a bucket that takes over 10 s to fill. A gate that is killed takes its part with it.
  [The known issues](../../docs/known-issues.md) list the units that it can still lose. For 1,000 a day with a burst of 100, an empty bucket takes over two hours to fill.
- A bucket says `limit_reached` only once every gate has been counted, and its `Retry-After` is then the time until it has a call. One that gains a call in under 5 s leaves no time for that, so with several gates its refusals are `share_empty`.
- `RateLimit-Policy` gives the rate. What remains is estimated from the region's part of the bucket, and `t` is the time until it gains another call. `Tollgate-Window` names the second of the call.
- After an edit, a lower burst or rate holds from the first second that begins 2 s after the change is acknowledged, and a higher rate can take 4 s, unless the burst rises by three seconds of the difference too. A span with an edit in it may have two seconds' refill more, at the higher rate.

## The precision of buckets

This was true of 0.2.0.

These are percentages of what one central bucket would allow, with five regions, two gates in each and no retries.

| Limit | Burst | Spread evenly, at 80% of the rate | At 150% | 90% at home, at 80% | Changing region, at 80% | In clumps at home, at 80% |
|---|---|---|---|---|---|---|
| 100 a second | 1000 | 100 | 99.9 | 100 | 99.6 | 100 |
| 100 a second | 300 | 100 | 99.4 | 100 | 98.5 | 99.1 |
| 100 a second | 200 | 98.7 | 99.9 | 99.3 | 97.4 | 92.8 |
| 25 a second | 125 | 100 | 98.1 | 100 | 99.0 | 94.4 |
| 10 a second | 50 | 99.8 | 98.0 | 98.4 | 95.3 | 90.8 |
| 10 a second | 20 | 81.4 | 88.2 | 87.9 | 88.6 | 72.8 |
| 60 a minute | 60 | 100 | 88.3 | 100 | 99.6 | 93.7 |
| 10 a minute | 20 | 93.8 | 87.6 | 98.4 | 95.3 | 85.3 |
| 10 a minute | 5 | 42.8 | 50.2 | 84.2 | 46.8 | 77.6 |
| 10 a minute | 1 | 15.5 | 16.2 | 66.2 | 29.7 | 72.8 |

Precision follows the burst more than the rate. A burst of five calls or fewer cannot be in five regions at once, so it suits only a tenant whose calls go to one region, or whose client retries.
With a burst of one, calls are spaced by up to two seconds more than the rate alone would need.

The table comes from the real quota code in virtual time (`TestTheTableOfBuckets`). On a running cluster, `lab/scenarios/quota/precision-buckets.yaml`
measured twelve of its cells on an earlier build. Eleven were within 4 points of that build's table, and 10 a minute with a burst of 20 got 76 at 150%.
