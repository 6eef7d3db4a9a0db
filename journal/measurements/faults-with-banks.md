# Faults with banks

**No run overspent a limit. Five gave a wrong `limit_reached`, and we traced six defects and changed the code for each.** Small windows and `spendable` still miss bars, and one paused bank set off a train of takeovers.
Many bars could not be judged, because the machine was starved.

Each scenario ran on 12 cores that it shared with compilers and other clusters, as `tollgate-lab run FILE --share-cores`, and with a new seed. They had almost no idle time.
*The floor* below is the p99 of calls to a server that does nothing, which is under 3 ms on a quiet machine. We call a run *starved* if gates lost their leases where no fault was, or if hops timed out while the floor was over half of their 100 ms.
A starved run still tests the promises, but a bar that it misses says little.

## What the runs found

| Shown by | The defect | Now |
|---|---|---|
| `costs`, `subjects-rolling`, `quota/standby`, `precision-seconds` | A hop that its gate had given up stayed charged, so `limit_reached` came with 1 to 18 units left. | The bank takes such a sale back. |
| `no-leader` | A dead keeper stopped every limit of its region while the log had no leader, since leases waited for it as a backup. 83% of calls passed, against a bar of 99.9%. | Fixed. The scenario passes. |
| `bursts` | Each hop of a burst brought a top-up. Fifteen calls put 219 of 240 units in one gate, and one burst had 2 of 200 calls allowed. | A gate asks once for a burst. |
| `bursts` | Two fifths of tenants never got a usual region, because the claim was weighed only as the tenth call was reported. Those rows passed 71 to 86%. | They pass 97 to 100%. |
| `takeovers` | After a few crashes a busy month was refused once for every draw, since the dead gates' units still seemed to be there. | The bank also draws when its pool is low. The next run had no `share_empty`. |
| `gate-faults` | An heir waited for the dead bank's seat, so half of the floats lay idle for over 2 s. | It frees that seat at once. That works in the simulation, but the scenario still misses this bar. |
| `usage-stops`, `subjects-rolling` | After clean stops alone, `limit_reached` came with 274 of 277 units spent. A clean stop of a bank also failed the hops in flight: 41 calls in 15 stops. | A hand-over has since been changed to lose no unit. `usage-stops` then passed. We did not trace the three units. |

## Still open

- **Small windows.** Limits of 20 a minute pass 90.6% of what one counter would when calls are spread evenly at 80% of the limit, against a bar of 96.5%. Eight more of their eleven shapes miss by 0.2 to 3.7 points.
- **A dead region takes more of an open minute.** Tenants could spend 82.5% and 83.5%, against 85%. As the region returned, one second was down to 88.8%, against 98%.
- **Sudden bursts.** With one retry, a whole limit passes 87 to 99%, against 99%. The tenant of `admission` that sends 80% of its minute in 3 s got `share_empty` for 13% of its calls.
- **A train of takeovers.** In `bank-faults`, the heir of a paused bank had twice the calls and too little CPU, and applied its own appointment 2.4 s late. The keeper deposed it, and then answered few hops in time for 9 s. This needs a run on idle cores.
- **Links that do not come back.** With two keepers a region, starving the leader twice left every handshake between regions timing out, and every gate `stale`, until the traffic ended. Two later runs with more CPU lost nothing. We have not found the cause, which may be the lab's own network.

## Takeovers

`takeovers` has three gates in a region, and calls that all need the bank. This is one run of 0657ed7a, with a floor of 62 ms.

| Fault | Refusals ended after | Refused in the 5 s of `bank-faults`, at a fiftieth of full size |
|---|---|---|
| None | | 707 |
| The bank is killed | 0.4 s | 1,147 |
| Its backup is killed | 0.7 s | 1,076 |
| The keeper is killed | None came | 809 |
| Another gate is killed | None came | |
| The bank is paused | 0.8 s | 20,170 |
| Its backup is paused | 0.6 s | 9,611 |
| The keeper is paused | None came | 1,123 |

Nobody was shut out. **A later run with a floor of 4.3 ms met every bar.** In this one, the bars of no refusal from a second after each fault were missed in five of eight spans, by 2 to 54 calls, all of them hops that timed out. The 54 were at the paused bank's own gate, as it woke.
The bar of 20,000 is for full size, and a fiftieth of it is 400. Over the background, the kills are about at that and the pauses of gates far above it. **It has not been run at full size.**

## Every scenario

These passed, with every promise held and every bar met:

| Commit | Scenarios |
|---|---|
| 93067f29 | `both-keepers`, `edges`, `held-calls`, `homes`, `plans-and-buckets`, `shadow-limits`, `faults/standby`, `subjects`, `keeper-faults`, `restart`, `rolling` |
| 5ac003fd | `disks`, `healed`, `leader`, `idle`, `precision-buckets` |
| 86e53b15 | `leader-lost`, `lopsided`, `members`, `shadow-rules`, `slow`, `sluggish`, `snapshots`, `storm`, `usage-crashes` |
| e7ffb50c | `clocks`, `fronts` |
| 0657ed7a | `flood-keys` |

The others held every promise unless the table says otherwise.

| Scenario | Commit | The floor, ms | Result |
|---|---|---|---|
| `costs` | 93067f29 | 39 | **Broke *same answer*** 23 times |
| `subjects-rolling` | 93067f29 | 17 | **Broke *same answer*** 928 times, for one unit. 41 good calls failed. |
| | 0657ed7a | 100 or more | Starved, twice |
| `quota/standby` | 93067f29 | 30 | **Broke *same answer*** 72 times, for one unit |
| `precision-seconds` | 93067f29 | 59 | **Broke *same answer*** 161 times. Starved, and missed 41 of 44 bars. |
| | 0657ed7a | 241 | Starved |
| `usage-stops` | 86e53b15 | 53 | **Broke *same answer*** 6 times |
| | 0657ed7a | 151 | Passed |
| `no-leader` | 93067f29 | 16 | 83% and 86%, against 99.9% |
| | 0657ed7a | 53 | Passed |
| `bursts` | 93067f29 | 14 | Missed 22 of 40 bars |
| | e7ffb50c | 111 | Starved. **Broke *local*,** and missed 37. |
| | 0657ed7a | 62 | Missed 13, eight of them with retries |
| `gate-faults` | 93067f29 | 33 | 31 calls were refused over 2 s after the kill. The clean stop refused none, but passed 99.976%, against 99.99%. |
| | 0657ed7a | 165 | Starved |
| | 0657ed7a | 5.2 | 36 calls were refused over 2 s after the kill. Every other bar was met. |
| `takeovers` | e7ffb50c | 129 | Starved. Months got `share_empty` 2,498 times. |
| | 0657ed7a | 62 | As above |
| | 0657ed7a | 4.3 | Passed |
| `bank-faults`, at 0.02 | 0657ed7a | 73 | As above, and starved at times |
| `dead-region`, `region` | 93067f29 | 31, 13 | Missed two bars and one, as above |
| `precision-minutes` | 5ac003fd | 26 | Missed 10 of 22 bars, nine of them on 20 a minute |
| `admission` | 5ac003fd | 67 | Missed 2 of 10: the sudden burst had 68% and the small window 88%, against 95%. Over half of those refusals were hops that timed out. |
| `majority` | 5ac003fd | 17 | Missed `recovery`. Stopping every node took 8 s, so the last start came only 4 s before the end. |
| `keeper-faults-standby` | 5ac003fd, e7ffb50c | | No verdict: the links did not come back |
| | 0657ed7a | 60 | Passed |
| `regions` | 93067f29 | | No verdict: `region retire` heard from no majority in time |
| | e7ffb50c | 141 | Starved: 227 `stale` |
| `any-two`, `keyless` | 5ac003fd, 86e53b15 | 64, 43 | 4 and 11 `stale` where no fault was |
| `rolling-restart` | 5ac003fd | 69 | 13 `stale`, and 99.876% against 99.9% |
| `standby-near-limit`, `upgrade` | 93067f29, e7ffb50c | 61, 442 | Starved |
| `upgrade-mix` | e7ffb50c | | No verdict: the lab found no leader |
| `mixed-callers` | 86e53b15 | 4.6 | Missed all seven bars on 5 ms. The cores were full. |
| `flood-admin`, `-connections`, `-sessions`, `-tokens` | 0657ed7a | 147 and 426, for the first two | Starved: a revocation took 2.5, 5.8, 3.0 and 2.2 s to be saved and enforced, against 2 s |
| `flood-edits` | 0657ed7a | | No verdict: the flood never got going |
| `plans-long-keeper`, at 0.02 | e7ffb50c | 70 | Met every bar on the keepers' deaths, and missed `counts` |

`mix`, `crowd`, `hot` and `plans-long` were not run.

## What a tenant can still spend

These are eight of the 28 rows of `spendable`, on 0657ed7a, with full cores. Each cell is the worst tenant's percentage of an unedited daily limit, and then its bar.
An earlier attempt was stopped after four rows, in which gates said `stale` for 20 s at a time.

| Row | 100 | 1,000 | 20,000 | Other misses |
|---|---|---|---|---|
| `healthy` | **94** (100) | **99.9** (100) | **99.5** (100) | 22 of 135 tenants lost units with no fault but starvation, and `quota` did not show that for five. This is not traced. On quiet cores every unit was spent. |
| `rolling`, `sigterm-all`, `reopen` | 100 | 100 | 100 | |
| `keeper-dies` | 100 | 100 | 100 | One call of 147 got a 503, 10.9 s after the kill. |
| `kill-all-gates` | 93 (93) | **83.4** (86.7) | **94** (96.8) | One tenant was never told `limit_reached`, and one lost a unit that `quota` did not show. |
| `crash-loop` | 96 (84) | **89.5** (90) | 98.9 (95.9) | |
| `power-cut` | 55 (43) | **18.8** (43) | **95.3** (97) | |

## Planted bugs

The verifier caught 32 of the 48 bugs, among them all that are planted in banks and in the gate's checks. The other 16 still apply, and were not run. The 14 scenarios that were played with no bug passed.
Three were missed at first. The bank's own audit emptied a pool that had too much, and a line's ceiling stopped gifts that were taken twice, so those two bugs now get past these guards.
Weights that skipped their seal came too late to overlap a cut, so that scenario now delays a region instead.
