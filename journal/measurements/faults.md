# Real processes, harmed under load

**This page is a record, and decides nothing.** It has what each fault scenario measured when it was written, and again on later code.

Written by someone who had built none of the system, from its documents' promises ([guarantees](../../docs/guarantees.md)).
Each figure is one run of `tollgate-lab run lab/scenarios/faults/NAME.yaml --seed 1 --wan W`, over the batch stream, at 1,000 to
5,000 calls a second, on a busy shared machine (a load of 60 to 500 on 32 cores). **No run broke a promise.** What the runs did find is in
[bugs.md](../bugs/early.md). Pairs are `normal` / `harsh`.

| Scenario | `stale` in untouched regions | Longest pause in changes | Slowest gate to decide again | Also |
|---|---|---|---|---|
| `leader` | 0 / 0 | 1.46 / 1.94 s | 0.39 / 0.56 s | |
| `any-two` | 0 / 0 | 1.38 / 1.93 s | 0.91 / 1.56 s | |
| `healed` | 0 / 0 | 1.24 / 1.97 s | 0.47 / 1.11 s | |
| `lopsided` | 0 / 0 | 1.64 / 2.03 s | 0.31 / 0.68 s | |
| `storm` | 0 / 0 | 2.21 / 2.02 s | 0.57 / 0.99 s | Of 53,000 calls after a revocation, 155 / 119 allowed, the last after 1.58 / 1.18 s |
| `edges` | 0 / 0 | 2.55 / 3.17 s | 2.20 / 2.99 s | The slowest is after killing everything |
| `slow` | 0 / 0 | 0.29 / 0.45 s | | No node over 101 MiB, at 1,000 new sessions a second |
| `sluggish` | – / 0 | – / 5.75 s | | Half a second more on every link |
| `standby` | 0 / 0 | 1.06 / 1.53 s | | A limit by the second refused for 1.5 / 2.2 s; by the minute, or none, not at all |
| `both-keepers` | 0 / 0 | 1.13 / 1.62 s | | No `stale` in the harmed region either |
| `rolling-restart` | 0 / 0 | 1.16 / 1.54 s | 0.40 / 0.58 s | 99.939% / 99.911% allowed on the gates that were up |
| `members` | 0 / 0 | 1.03 / 1.28 s | 0.40 / 0.35 s | No `stale` at any gate that was up |
| `majority` | all refuse | 6.6 / 8.5 s | 2.36 / 3.82 s | Each fault lasts up to 5 s |
| `disks` | all refuse, once | 8.7 / 9.3 s | 6.9 / 7.3 s | The last round keeps the only good disk away for 7 s |
| `snapshots` | all refuse, once | 3.4 / 5.3 s | 27 / 27 s | Three voters are out at one point; the gate is kept from finishing its snapshot |

The rows were taken as the fixes landed. After the last, these were repeated and met their bars: `any-two` (a pause of 2.02 s),
`majority` and `rolling-restart` (99.923%) on `harsh`, and `standby` (1.5 s) on `normal`.

| `mix` | Faults | Calls | Wrong answers | Longest pause |
|---|---|---|---|---|
| 30 minutes, seed 1, `normal` | 248 | 4.3M | 0 | 2.59 s |
| 30 minutes, seed 2, `harsh`, two keepers and two gates | 239 | 4.4M | 0 | 3.25 s |
| 25 minutes, seed 3, `harsh`, two keepers and two gates | 203 | 3.6M | 0 | 2.01 s |

The first two ran before any of the fixes and without `slow`; the third, after half of them. None found anything: the bugs came from the
aimed scenarios, and from a short mix that was starved by accident.

| Flood, for 12 s at one region | Sent | A revocation enforced everywhere in | Largest node, first half and second |
|---|---|---|---|
| Random keys | 13.6M | 258 ms | 46, 48 MiB |
| Sessions | 51,000 | 328 ms | 65, 69 MiB |
| Silent connections, to all four ports | 55,000 | 297 ms | 100, 102 MiB |

## Misses

- **A tenant near a short limit loses more than 3 s to a dead keeper.** With `standby`'s limit by the second at 80% use, not 50%, the
  busiest region refused about 70% of that tenant's calls for 7 s. Windows are frozen 6 s ahead, the dead run's shares of them are
  forfeited, and there is no reserve to replace them. A shorter lead would trade that for refusals during elections. [Heirs](../superseded/heirs.md) later brought it to 2.1 s.
- **`standby` can miss by one straggler.** `refused_for` counts any refusal, and about one window in a hundred refuses a call or two with
  no fault at all. Two runs before the fix to draws missed so (7.0 and 20.1 s, by seven calls and by two), and that fix only makes it rarer.
- **`rolling-restart` has little room.** Nearly all of its loss is in small limits by the second, and comes whether or not anything restarts.
  Its first runs gave 99.86% and 99.81%, before escrow was tuned and counting the calls sent to gates that were down.
- The verifier cannot follow a restore from backup, so that is checked by `TestBackupAndRestoreUnderTraffic` alone.
- A link cannot be dialled once a round trip passes about 0.75 s, though one that is up stays up.

## Wrong guesses

- **That a failure on a starved machine is noise.** One run of `standby` was: it shed calls in just the seconds in which untouched
  regions, or the process that does nothing, stalled for 100 ms too. But the mix that took no change for minutes passed once the machine
  was calmer, and was still worth chasing. Slow links in place of slow cores showed an election that never ends. We did not keep that
  mix's logs, so that the two had the same cause is an inference.
- **That killing a snapshot's source breaks it off.** The lab's network had already taken the whole snapshot, and delivered it. The
  scenario now cuts the link as well, and the logs show the pull fail.
- **That `stale = 0` suits a scenario in which a gate starts.** Clients probe it before it has a lease. Hence `stale_up` and `first_time_up`.

## Repeated on later code

At 4cfa71a, the half-hour mix on `harsh`, with two keepers and two gates a region, kept every promise over 4.36M calls.
At 71ccaf5, the other sixteen scenarios ran once each on `normal` with new seeds, and no promise broke. Fifteen met their
bars. `standby` missed its 3 s: the tenant with a limit by the second met refusals for 3.10 s.

At 7e7d8c9 the half-hour mix on `harsh` again kept every promise, over 4.36M calls (seed 717362027405). The other seventeen scenarios ran once each
on `normal`, and all met their bars. `make plant` caught 13 of 13 at c2fc3d5.

At a5a4509 the half-hour mix on `harsh`, with two keepers and two gates a region, kept every promise through 230 faults and 4.36M calls
(seed 109942655684). The other seventeen ran once on each network, on three cores, and all 34 runs met their bars. The nearest were
`rolling-restart` (99.965% / 99.917%) and `heir` (2.1 / 2.4 s). `make plant` caught 13 of 13.

The flood of sessions had failed on two cores, at 2.09 s against 2 s. That was the test's own client: see [bugs](../bugs/early.md).
