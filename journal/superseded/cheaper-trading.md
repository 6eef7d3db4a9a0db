# Fewer looks and wake-ups for windows of a second

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** Holders keep their views and their market, and use them far less often. A *routine* account, whose window is under 5 s and whose tenant does not burst,
is looked at only when a cheap test says that a trade may help. Busy gates send on a shared beat of 20 ms, and each turn has an allowance. No message changed, so format 8 needs nothing.

In simulation, `plans` takes 40% fewer looks, and a tenant over its limit gets 0.4 of a point more of it. On real processes the holder and the relay take about a third less CPU.
**The aims were higher:** a third of the holder's CPU, cheaper loans, 96% of an exceeded limit at full size, and 98.5% in clumps. None of those was shown.
[A later round](trading-again.md) cut the looks again, and found why real runs get less than the simulator says.

## The problem

At 1M calls a second, holders took 1.09 cores, loans 0.26, the keepers' relay 0.31 and the gates' scheduler 0.48, of 6.6. A prototype with no views took half of that,
but gave tenants over their limit 94.4% of it, and no run counts under 95%. Release 0.1.0 gave them 94.6 to 95.2%, where the simulator said 97.7.

## Why the simulator said 97.7

It lacked the calls that the lab aims at changed keys and ending sessions, as it did [once before](over-the-limit.md). They are now in `quota/spikes_test.go`, and the golden table has the figure.
With them, about 93 windows a second are over, nearly all on the plan of 25. Release 0.1.0 gets this in simulation:

| The tenant usually uses | Part of those windows | Of its limit |
|---|---|---|
| Under 20% | 11% | 87.7% |
| 20 to 40% | 4% | 92.1% |
| 40 to 60% | 8% | 95.5% |
| 60 to 80% | 77% | 97.1% |
| All | | 96.03% |

About 1.5 points go to [the edge](../bugs/q18-charged-twice.md). Most of the rest is spikes, half of whose calls come before any transfer can.

To check the simulator, we replayed in it the calls of a real run with several times as many spikes. It gave 92.9%. Real runs of that traffic gave 92.6% with the generator behind for 6% of its calls,
and 91.9 and 92.2% with it behind for 16%. So expect real runs 0.3 to 0.9 under the simulator. The first of those runs was of the old trading, and the others of the new before its last tuning.

## What each change gains

These are from the simulation of `plans` at full size, warm, in thousands a second. Each row adds to the one above. Chance moves the last column by about 0.05.

| | Looks | Records in regions | Between them | Of an exceeded limit |
|---|---|---|---|---|
| Before | 293 | 98 | 49 | 96.03 |
| A gate reports only if it may run out in 0.4 s. The next window is left alone unless it opens short. A tighter test comes before the market. | 202 | 75 | 42 | 96.03 |
| Reviews of quiet accounts leave the view alone. Stray rates are taken as the floor. A beat of 20 ms. (A larger sample, which gave 280, 88 and 46 before.) | 165 | 67 | 37 | 96.05 |
| 0.3 s in place of 0.4, and an allowance for each turn in place of the throttle | 152 | 61 | 37 | 96.01 |
| With learnt homes, and a rest that ends after eight calls | 164 | 62 | 39 | 96.08 |
| Tuned again, as below | 171 | 64 | 43 | **96.40** |

No single constant helped, so we varied fourteen at once in 72 runs, and fitted each one's effect. These are what is lost when one change is taken out of the result:

| Without | Of an exceeded limit |
|---|---|
| Windows taken to last 50 ms longer | −0.14 |
| `Soon` of 0.3 s in place of 0.25 | −0.14 |
| Under half of a surge expected to last | −0.12 |
| A fifth of that expected in every other region | −0.07 |
| Stray rates taken as the floor (measured before the rest) | −0.16 |

Traffic that it was not tuned on agrees: the golden table went from 95.87 to 96.20%, and the replay from 92.8 to 93.2%.
**It has a price.** About 910 within-limit calls a second are refused, against 840 before this tuning and 990 in 0.1.0. Tenants on 10 to 100 a second who change region every 10 s lose 0.1 to 0.4 of a point against 0.1.0.

A beat of 10 ms would give up to 0.1 more, and one of 2 ms 0.2, for twice and ten times the wake-ups.

## On real processes

These are **single runs** of 36 s, on eleven cores of a host so busy that the floor's p99.9 was 8 to 28 ms. So they say nothing of the tail, and their cores compare only within a pair. Each cell is before, then after.
The first pair has several times the spikes of full size, and is from before the last tuning. The others have fewer, and their second build has some later changes to other parts too.

| | `plans`, 400,000 a second | `plans`, 200,000 | `plans-buckets`, 200,000 |
|---|---|---|---|
| Holders, in cores | 1.20, 0.77 | 0.76, 0.48 | 0.42, 0.31 |
| The relay | 0.46, 0.27 | 0.38, 0.25 | 0.18, 0.12 |
| Loans | 0.34, 0.36 | 0.16, 0.17 | 0.02, 0.02 |
| The gates' scheduler | 0.88, 0.82 | 0.70, 0.62 | 0.66, 0.66 |
| Deciding, for scale | 1.57, 1.60 | 1.07, 1.04 | 1.27, 1.27 |
| First time, warm | 99.934, 99.933 | 99.943, 99.937 | 99.992, 99.991 |
| First time, from cold | 99.889, 99.802 | 99.900, 99.859 | 99.852, 99.692 |
| Of an exceeded limit, warm | 92.6, 91.9 | 96.9, 97.3 | None was |

**A cold start refused more calls in all three.** The simulator does not show that, and we did not find why. With twelve gates a region, both builds overloaded those cores.
In simulation, twelve gates took 623,000 looks a second before the last tuning, where they had taken 855,000.

## What failed

| | |
|---|---|
| Asking a region again before it answers, once the rate has risen | −0.05 |
| Guessing that a surge will grow | −0.05; the opposite helped |
| Weights that favour the busiest regions for a quiet tenant's strays | −0.04 |
| A usual region with 30% in place of half | +0.07, and it breaks a promise |
| Favouring the asker, or the giver, by 1.6 | −0.4 and −0.5 |
| Following every call, or three times the budget between regions | Nothing, once warm |
| No trade after a message from another region | 6% fewer markets, not worth its state |
| Resting a busy account for 30 s | 5,000 fewer looks, but its calls blurred the next burst: second bursts at a busy home got 99.0% for 99.95 |
| The cheap tests for tenants who burst too | Their steady calls elsewhere were refused up to three times as often |
| Doubting a surge in the next window, or when a region returns | Retries of a burst got 88%, and a returning region missed its bar in 4 runs of 60 |

We did not build the prototype's design. Longer windows, held calls and regions of many gates need the views, so it would have been a second mechanism beside them.

## The storm

`tellIfStopped` was not at fault. A meter set a stopped rate to zero, and its next reading started it again from what was left of the middle count. Each stop was told to four regions, and each of those then read its own meter.
A rate now stays stopped until a call comes. The merchants' row `everywhere/3000:60s/2` went from 343,000 messages between regions to 20,000.

## What is left

- **Loans are as many as before,** 0.3% of calls with two gates a region and 7% with twelve. A region with one unit of a limit has it at one gate. Each loan is three writes and as many wake-ups, so only routing by tenant, or one loop in a gate, would save much.
- **Clumps are held back by the budget between regions.** In simulation they get 97.8% with 1.7 MB a second, 98.2% with 2.9, and 98.4% with 3.6 or more. The same budget makes a cold start refuse 440,000 calls where it would refuse 60,000.
  We left it, since 2 MB a second is a documented bound.
