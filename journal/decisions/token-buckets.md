# Token buckets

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
