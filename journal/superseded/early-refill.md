# A full bucket spends its next second early

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** A gate may spend its part of a bucket's next second early, by as much as overflowed at that gate plus the part of the second that has passed.
A bucket too shallow to carry anything over sets a little aside as each second begins, and no longer charges two windows at an edge. It stands.
`internal/quota/grant/early.go` has the proof.

## The problem

A bucket's bound must hold for a span that straddles an edge, so it [carried over](token-buckets.md) its burst less two seconds' refill. With one second's refill on top,
100 a second with a burst of 300 held 195, and with a burst of 200 it held 100. No division among regions could pass 80% of that.

## Options

| Option | Result |
|---|---|
| Refill continuously | Not built. Surpluses, tolls and loans of room all count in whole windows, and would each need a new proof. |
| Spend early what overflowed, plus the part of the second that has passed | **Chosen.** One gate passes 295 of 300, and 195 of 200, at any point of a second. |
| Allow that after any overflow | A crumb of overflow let a bucket that is kept empty eat each next window. 100 a second with a burst of 200, at 150% at home, fell from 99.9% to 98.3%. |
| Only after half of the opening has overflowed | That was mended, but a burst that straddled an edge lost up to half a second's refill. |
| The same, in this window or the last | **Chosen.** |

For a burst of exactly two seconds, the clocks' tolerance must be paid for somehow. These are for 10 a second with a burst of 20, spread evenly at 80% and at 150%.

| Option | Result |
|---|---|
| Charge both windows near an edge, as before | 81.4 and 88.2. A burst at an edge would pay twice, from the very units that it needs early. |
| Each gate holds back 5% of its own opening for 50 ms, and may not trade that ahead | 79.2 and 81.3. A gate whose opening is one call could give away only 0.95 of it. |
| Each gate holds back 5% of whatever it has of the window | **Chosen.** 82.4 and 87.1. |

## Attacks

`TestNoEarlySpendingOverspendsABucket` plays 200 histories that spend and move units at the worst points of a second, with the worst clocks. These counts are from the first version of the rules:

| Without the rule that | Histories that overspend |
|---|---|
| What is spent early comes out of the next window | 96 |
| It is no more than overflowed | 27 |
| Each unit of that counts once | 23 |
| Only the part of the second that has passed is added | 10 |
| A shallow bucket sets units aside | 2 |

## What went wrong

- The first version counted an overflow twice, if a gate spent early and was then sent units in the first 50 ms. A second reader got 2,996 calls in 0.953 s from 1,000 a second with a burst of 2,000.
  The random histories had missed it, since it is worth under 5% of a second's refill. It was mended in 8e3de501, and `safety/tight_test.go` holds it.
- A window into which nothing was carried was not opened, so its own refill never counted as overflow. First bursts on 12 gates got 94.9%, and now get 100%.
- A newcomer that sends its whole burst gets more at once, and less after two retries: 59 and 205 of 300, where it got 39 and 223. The likely cause is that other regions now send units of their next second, for which it has no room.
