# Regions trade by what one more unit is worth

**Decision.** Each bank forecasts an account's calls, and from that the odds that one more unit would be used. It asks when those are high, and a giver gives until its own are as high.
A bucket's flow and room are priced by the formula for a dam. A region that has had a burst claims a share for the next. It stands. The code is `internal/bank/tuning`.

Every figure here is from `go run ./lab/banksim`, which plays the real banks in virtual time on the lab's normal network. Nothing stalls in it and a trade costs no time, so [real processes can do far worse at the full rate](banks.md#the-comparison). The tables are of the first tuning, and [a later one](banks-under-load.md#tuning-for-cpu) sends fewer records.

## How near 99.99% any escrow can come

`ceiling` plays no product code. It knows each tenant's home and rate, and loses nothing between a region's gates. These are percentages of the calls of `real` that are within their buckets.

| The bucket is divided | First try |
|---|---|
| Equally, and never moved | 86.97 |
| 84% at home, and never moved | 98.84 |
| In the best of 42 fixed ways, for each tenant | 99.82 |
| Afresh every second, with that second's refill in advance | 99.96 |
| Every 250 ms | 99.995 |
| Every 115 ms, the mean round trip | 99.999 |
| Every 30 ms, the shortest crossing | 99.9999 |

So no fixed division reaches 99.9%, and 99.99% is not ruled out. But the last rows move every unit of every tenant, at once and for nothing, and know where a clump will go on. They are bounds, and no design.
All the loss is of tenants on 25 a second with a burst of 75. A region away from home has room for about ten calls, and a clump that overflows that is mostly over before units can come.

## Results

One tenant in 13 to 61 is played for 40 to 80 s, on a seed that nothing was tuned on, and warm is from 20 s. Records and rows are a second, scaled to all 120,000 tenants.
Turns are those of 1 ms in the busiest region, worked out from the rate of hops.

| | Gates | First 10 s | Warm | Over the limit | Calls that hop | Turns with a hop | Asks | Gifts | Notices | Lows | Log rows |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `real` | 2 | 99.84 | 99.906 | 97.1 | 0.7% | 93% | 107,000 | 80,000 | 50,000 | 54,000 | 1,100 |
| | 8 | 99.85 | 99.902 | 97.5 | 5.6% | 96% | 137,000 | 109,000 | 257,000 | 350,000 | 1,100 |
| | 38 | 99.84 | 99.930 | 98.0 | 26% | 94% | 131,000 | 96,000 | 101,000 | 658,000 | 1,200 |
| `real-one-gate` | 2 | 99.85 | 99.899 | 96.6 | 1.4% | 99% | 123,000 | 96,000 | 60,000 | 75,000 | 1,100 |
| | 8 | 99.85 | 99.903 | 96.1 | 12% | 100% | 197,000 | 182,000 | 448,000 | 404,000 | 1,200 |
| | 38 | 99.88 | 99.933 | 97.4 | 29% | 97% | 133,000 | 99,000 | 175,000 | 713,000 | 1,300 |
| `plans` | 2 | 99.83 | 99.949 | | 0.6% | 92% | 81,000 | 27,000 | 6,000 | 57,000 | 0 |
| | 8 | 99.83 | 99.939 | | 7.4% | 99% | 133,000 | 42,000 | 42,000 | 458,000 | 0 |
| | 38 | 99.84 | 99.952 | | 28% | 95% | 125,000 | 34,000 | 271,000 | 736,000 | 0 |

About 350 of the rows are draws, and the rest are reports of spending. Banks send 1,000 letters a second in all. The first tuning, which asked for a fixed multiple of the rate, got 99.74 on `real` with 56,000 asks, and 99.81 on `plans` with 256,000.

**Nearly every turn still has a hop.** A bucket of 75 cannot give each of eight gates a clump, and no tuning that we tried changed that.

`steady` gives percentages of a central counter, on two gates. The earlier design's are in brackets.

| Limit | Even, half used | 80% | 150% | At home, 80% | Moving, 80% |
|---|---|---|---|---|---|
| 100 a second | 100 (100) | 98.8 (98.6) | 99.7 (99.8) | 99.4 | 94.2 |
| 25 a second | 98.9 (99.0) | 93.4 (93.8) | 94.8 (97.0) | 97.6 | 92.3 |
| 10 a second | 92.1 (91.7) | 84.5 (86.3) | 88.6 (89.8) | 93.0 | 90.2 |
| 20 a minute | 97.9 (99.4) | 93.3 (96.9) | 97.1 (98.4) | 97.6 | 96.3 |
| 100 a second, burst 300 | 100 | 100 (100) | 100 | 100 (100) | 96.1 |
| 10 a second, burst 50 | 100 | 99.9 (99.5) | 98.8 | 100 (97.9) | 94.8 |
| 10 a second, burst 20 | 99.2 | 92.7 (82.9) | 96.8 | 98.0 (88.7) | 89.3 |
| 10 a minute, burst 20 | 99.2 | 96.3 (95.0) | 93.5 | 98.8 (99.3) | 94.2 |
| 10 a minute, burst 5 | 45.5 | 43.4 (43.7) | 51.2 | 88.3 (85.1) | 87.5 |

Limits of 1,000 a second and 600 a minute get 100 when spread evenly. Small windows that are spread evenly are up to 3.6 points worse than they were.

`bursts` passes 100% of a burst of 90% at a learnt home, of 80% at a moved or declared one, and of 90% with a wait, on 2 gates and on 12. So it does of bursts of 12% that come to another region each time.
A retry after a second gets 96.5% or more. A burst of 70% beside steady calls elsewhere gets 93 to 100%. A window of over two minutes passes at once only what is dealt: about 1,000 calls at a declared home, and 240 elsewhere.

`failover` counts the calls that fail on ten gates, beyond the 17,500 that fail in the same 8 s with no fault.

| | Killed | Paused | Stopped |
|---|---|---|---|
| The bank | 44,000, with a takeover in 140 ms | 42,000, in 480 ms | 0 |
| Its backup | 2,000 | 4,300 | 0 |
| The keeper | 100 | 1,800 | 0 |
| Another gate | 2,400 | 3,500 | 0 |

**A bank's death costs twice the aim of 20,000.** The heir takes every fleeting pool as empty, and a small bucket is nearly all pool. With that rule taken out, which is unsafe, a kill costs 3,600 and a pause 17,000.
A bank could sell the upper half of a pool freely, and the lower only once backups know. That would cost a flush for more hops.

## What each part gains

These are points of all calls lost when warm, by tenants under 24 calls a second on `real`, or under 90 on `plans`. Each row takes out one part.

| Without | `real`, from 0.097 | `plans`, from 0.052 |
|---|---|---|
| A little of the limit's rate added to every region's | 0.446 | 0.057 |
| Asking for units before they run out | 0.151 | 0.068 |
| Expecting a clump or a surge to go on | 0.115, with 30% fewer asks | 0.054 |
| A memory of 6 s for a bucket, in place of 15 | 0.113 | |
| An ask for units soon after one for a share | 0.111 | 0.055 |
| Counting the gates that have reported | | 0.072 |
| Asking again once a gift has come | 0.101 | 0.052 |

Asking only the busiest region saved a quarter of the asks, and cost 0.008. Having gates tick 2 ms before their bank gained about 0.01, since an ask no longer waits a beat. A beat of 4 ms would gain 0.010 more, for up to five times the letters.
Forgetting the rate of a region that has fallen silent takes a moving bucket from 75% to 90%. Floating no bucket that gives a gate under a call and a half nearly halves the notices on eight gates.

## Dear calls in several regions

A bargain evens out what regions have. So if several each retried a call that cost more than a region's part, each kept a part of a call, and the limit locked with its units unspent.
Now a region that is gathering for a dear call gives way to one that lacks less, and keeps the call's cost from all others.

| Of 24 stories in simulation, with two to five regions that retry for 12 s | Every call that fits was paid |
|---|--:|
| The bargain alone | 3 |
| The region that lacks less goes first | 18 |
| And at a tie, the earlier region | 20 |
| And it keeps its units from regions that are refusing nothing | 22 |

The last two are buckets whose calls add up to exactly the burst. With 2% to spare they pass, as in `TestDearCallsInSeveralRegionsDoNotLockALimit`.

## What failed

- **Pricing a bucket's room by the next second alone** got 99.34%. A loan is for good, so idle regions gave away all their room, and then refused whole clumps.
- **Letting any refused call beat a forecast** took 25 a second at 150% from 94% to 84%, since units were always on their way. It now beats only an idle region's.
- **Smaller floats** gained 0.013 on two gates, for over twice the lows and top-ups. **No floats** gained 0.036, and half the calls hopped.
- **Giving back room without its units,** and pricing a level by its time to refill, gained nothing.
- **A search of the constants** found values for several that did nothing when taken out alone: margins by kind, a pause for tenants over their limits, and a guess at what gates had not reported of a bucket. They are gone.
- We tuned for a while with gates that never sent their periodic reports, and blamed latency. The count of reports was there to be read.
