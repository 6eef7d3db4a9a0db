# How a bank keeps up

**No call and no reader waits for the bank's lock. Trades are done in slices between hops, and the slices grow with the backlog. A region has only so many hops on their way.** It stands.
The code is `errands.go`, `work.go`, `fetch.go`, `warm.go` and `routine.go` in `internal/bank`.

## The problem

At 2M calls a second, banks [admitted 81 to 97% of `real`](banks.md#the-comparison), with a third of the cores idle. One lock served trades, backups and hops. A beat's trades held it for milliseconds, and over 90% of turns have a hop, so those turns waited with all their calls.

Worse, falling behind fed itself. At the start every tenant's home has a fifth of its limit, so 120,000 tenants ask at once, and their calls hop until the gifts come. A late bank then lost its backup or its post, the heir's pools were empty, and more calls hopped.

## What each step gained

Each row is one run on a quiet machine of 32 cores, with every tenant and 2M calls a second, and has all the steps above it. They are thousands of decisions a CPU-second, and the percent allowed first time, both warm.
Several changes share a row, so **what each gained alone is not known,** except where it says. The last row has less data, and other changes of the bank came in between.

| Commit | Step | `plans` | `real` | `real`, 8 gates in a region |
|---|---|---|---|---|
| e352ed93 | Before, in the better two of three runs | 186 to 196, 99.92 | 121, 89 | 115 to 134, 81 to 90 |
| 20c57b06 | Errands, slices of 32, rows fetched together, loans in the row, fewer asks | 205, 99.89. A second run collapsed for 16 s. | 194, 99.94 | 55, 48 |
| cb3a0743 | A cached tap, lows with no review, a bound on hops, a beat of at most 3 ms, hops answered by the lane's reader | 180, 98.3 and 117, 82.5 | | 24, 20 |
| a5624512 | Slices that grow, one low and one review for a flood, pages touched early, any message as a sign of life | 206, 99.90 | | 143, 99.92 |

The cached tap and the skipped reviews took what a bank spends on gates' messages to 9% of a simulation's CPU on eight gates, which is less than its trades take. `routine.go` came after these runs. What it replaces was 2.7% of all CPU on `plans`.

## What failed

- **Hops first, and trades with the time that is left.** With a beat of 3 ms, and all errands run before each slice, a flooded bank weighed 32 asks in a beat. But only trades end the flood, so we infer that this is why the third row is the worst. Now a slice is a sixteenth of the backlog.
- **Whoever unlocks runs the errands, until there are none.** On a busy bank there never are, so a turn or a lane's reader never came back. They now pass to a goroutine of their own.
- **A hop that waited for room was charged by a time read before its call came.** The verifier found 19,239 violations of the bound in one run. In a smaller run that we could read, they were allows charged to a window that had ended. The simulation could not, since it has no lock to wait for.
- **Giving each gate one unit of a share of two** took hops on `plans` from 0.70% of calls to 0.43%, and recalls from 1,800 a second to 8,100. A recall is two more messages, so nothing was gained.
- **Asking sooner for a slow window** gained 0.1 points. Givers took each single call for a burst, and kept their units. Mending that, and having a giver look again, took 20 a minute from 91.8% to 95.5%. The same for slow buckets lost two thirds of a burst.

## Swamped banks

The last row was not the end of it. [In later runs](../measurements/banks-at-the-full-rate.md) `plans` collapsed from cold once in six. At 04c86fec, with 500,000 keys and a run of 20 s, it did so three times in three, and admitted 72, 85 and 93% of the whole run. The host took cores away in the first two.
In each, some region gave 503 to nearly every call for 3 to 5 s, mostly with no takeover. We take it that the log had stopped dealing that region, since its bank had not said that it serves. [Limits for each subject](../measurements/subjects-on-banks.md) do the same, past 100,000 to 200,000 calls a second.

Two causes have been mended. Neither has an expected-failure test for what may remain, since it takes the full rate.

- **A hop that was given up made room at once,** though it was still in the lane. It now counts until the bank has read it. 04c86fec already had this, so it did not cure `plans`.
- **The time awake stood still within a beat.** It was read once a tick, and stops a little after its last reading, as in a stall. So a beat that began late never reached its 3 ms, and went on for as long as there was work, with no lease or hello. We found this by reading.

Then 0192f5ba, which has neither, and 303999d1, which has both, ran in turn on `plans` with that smaller data. No promise broke.

| | First try, whole run, % | 503s, thousands | Thousands a CPU-second, from 12 s | p99.9 from 12 s, ms | CPU-seconds that the host took |
|---|---|---|---|---|---|
| 0192f5ba | 94.4, 99.0, 98.9 | 1,396, 9, 1 | 130, 222, 246 | late, 34, 17 | 28, 2, 58 |
| 303999d1 | 99.1, 98.5, 93.7 | 2, 25, 1,302 | 232, 226, 197 | 23, 17, 31 | 3, 38, 247 |

So **a cold start can still swamp a bank,** and three runs do not show that it does so less often. The bad run of 303999d1 was over in 7 s, and the host was taking much of the machine. [Two more causes](banks-messages.md#what-we-changed) have been mended since, and so has [a later one](garbage-of-hops.md).

## Tuning for CPU

These are from `go run ./lab/banksim -for 40s`, each change by itself, in thousands of records a second.

| Change | Records | First try, warm, % |
|---|---|---|
| `real` as it was | 108 asks, 51 floats | 99.909 |
| A bucket's float may be 30% wrong, and not 15% | 108, 31 | 99.906 |
| Ask for room at a price of 0.1, and not 0.05 | 78, 41 | 99.904 |
| Low at 50% of a bucket, and not 70% | 96, 44 | 99.904 |
| Eight such changes together | 62, 22 | 99.882 |
| **Chosen** | 93, 23 | 99.905 |
| `plans` as it was | 81, 7 | 99.949, and 95.0 over the limit |
| Ask for a second's share at 0.05, and not 0.02 | 49, 5 | 99.944, and 95.7 |
| **That, with no units for a retry that will fall in the next window, and a higher price for units** | 45, 5 | 99.945, and 97.4 |

The losses add up, and the bar is 99.9, so most of the saving on `real` was not taken.

## What stands in the way on `plans`

Sending inside regions takes 7.3% of all CPU, or about 50 µs a message on this virtual machine. Of the busiest region's messages at 0.3 of the size, 63% were hops and their receipts, 21% flushes and their answers, and most others recalls.
Six hops in ten are calls away from home, of tenants on 25 a second, whose region has a unit or two. No float can spare those.

[A later page](banks-messages.md) traces the tail, and has what came of reading lanes in turns.
