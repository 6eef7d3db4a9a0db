# Sessions in the log are bounded by time

**Each keeper has a window of sessions in the log, which follows how long most voters take to apply an entry. What finds no room for 500 ms under strain is refused with 503.** It stands.

## The problem

A revocation waits behind all that is in the log. Each keeper could have 65,536 sessions there, which healthy keepers apply in a moment and starved ones in a quarter of a minute.

## The decision

The window is in `keeper/sessionwindow.go`. It begins at 2,048, and doubles with each round trip while it is needed. When most voters lag by 250 ms it is halved, down to 512, and for 5 s it grows only by an eighth.
The gate with the least in the log goes first. A batch that is refused is marked `shed`, so its gate does not blame the keeper and take the same load to another. A gate of format 8 reads that as a failure, as before.

## Figures

These are single runs of `overload/keepers.yaml`, with the whole lab on four cores of a busy machine. They give a revocation's time to be saved.

| Each keeper has | Gates | Sessions a second | c367350c: p99, slowest | Now: p99, slowest | Saved in the run, before and now |
|---|---|---|---|---|---|
| 20% of a core | 10 | 55,000 | 4.3 s, 5.0 s | 1.8 s, 2.0 s | 461,000 and 528,000 |
| 20% | 5 | 55,000 | 1.8 s, 2.1 s | 1.3 s, 1.5 s | 799,000 and 833,000 |
| 10% | 10 | 28,000 | 28.5 s, 28.8 s | 2.7 s, 3.8 s | 104,000 and 196,000 |

An earlier study saw 17 s in the first row, on slower cores. The last row misses 2 s. There the usual 5,500 sessions were enough to take c367350c to 18.5 s.

## What else was tried or weighed

| Option | Result |
|---|---|
| A gate keeps only a second's worth on its way while answers are slow | 17 s became 5.2 s in that study. A gate cannot tell an election from overload, and a stolen one need not comply. |
| A lag of 150 ms, and a least window of 128 | The last row took 2.6 s, and saved 135,000. Not kept. |
| That, and 100 ms between rounds under strain | 5.9 s. Not kept. |
| The round trip, or the slowest keeper's lag, as the signal | Not built. A slow link, or one sick keeper, would refuse sessions everywhere. |

## Starved keepers

On a slower machine the window was not enough. There a keeper's fixed costs alone were over a fifth of a core, and the worst seconds came when the store flushed. Two rules were added:

- While most voters are over 100 ms behind, the leader leaves up to 100 ms between appends, even for revocations (`replica/gather.go`).
- While they are strained, flushes and compactions write 512 KiB a second, unless too much is waiting (`store/pace.go`).

| `overload/keepers.yaml`, one run each | A revocation's p99 | The slowest | Sessions saved |
|---|---|---|---|
| e50cd542 | 2.57 s | 3.7 s | 432,000 |
| With [haste](log-beat.md) and [fingerprints](churn.md), twice | 2.54 s, 2.34 s | 2.9 s, 2.4 s | 423,000, 466,000 |
| And fewer appends | 1.69 s | 1.9 s | 445,000 |
| And slow flushes | 1.56 s | 1.8 s | 335,000 |

The last run was also being profiled. In the second of the flush, revocations took 2.0 s on average, then 1.5, and then 0.6. We had expected that appending a revocation at once would mend this, and it changed nothing.

## What is left

A batch is shed whole, with the ends of sessions in it, and with no regard to tenants. A keeper that is slower than most is not protected, and its gates move to another as they did before.
