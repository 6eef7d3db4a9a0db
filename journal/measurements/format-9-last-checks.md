# The long checks, on the last change of format 9's product

**No check on real processes found a new wrong allow or a lost change. 3 seeds of the simulation failed, one scenario missed a bar, and fewer seeds ran than we meant to.**
They ran on aaf3457f, side by side on 32 full cores.

| Check | Result |
|---|---|
| `make test`, in a fresh clone | Passed: 6,112 tests, 5 of them skipped, in 16 minutes. |
| The three parts of `make plant` | The broker's and the hop's passed, and the verifier caught all 48 bugs, but its control runs with no bug were cut short. |
| Fresh seeds, from 96000000 | 47,000 ran, of the 100,000 that we meant to. **[3 failed](../bugs/three-seeds.md).** |
| `faults/upgrade.yaml --check-usage`, from the real c367350c and part way back | Passed. |
| The scenarios of `make faults`, four at once on 16 cores | All 39 passed on the normal network, and 38 on the harsh one. There **`any-two` had one `stale` in a region with no fault** (seed 739536612246). We do not know why. |
| The whole recorder, `-faults mixed` | 191 checks held, and six showed known issues. **Two bounds on a call's time were broken** (B12, D39), by 1 call of 248,384 and by 12 of 652,927. |
| The recorder's `rolls`, with `-light` | All 53 held. |
| The reproductions of old bugs, with [13 brought up to date](#the-reproductions-that-showed-or-gave-no-verdict) | 151 of 152 passed. P2 shows, and is a known issue. |
| [The benchmarks beside c367350c](format-9-beside-c367350c.md) | `plans` ran on this commit. The bursts and the three events ran on earlier ones. |

## The same checks on cf698949

All ran at the same time, on 32 full cores. The scenarios that missed met every bar [on calm cores](#on-calm-cores).
A later run of the reproductions found [one step back from c367350c](#a-lowerings-first-second).

| Check | Result |
|---|---|
| The three parts of `make plant` | All passed. |
| Fresh seeds, from 95000000 | 17,000 passed, of the 100,000 that we meant to run. |
| `faults/upgrade.yaml --check-usage`, from the real c367350c and part way back | Passed. |
| The scenarios of `make faults`, five or six at once on twelve cores | 36 of 39 passed on the normal network, and 32 on the harsh one. The others missed bars, below. |
| The whole recorder, `-faults mixed` | 189 checks held, and seven showed known issues. Five were broken, all bounds on a call's time (B12, D38 and D39). |
| The recorder's `rolls`, with `-light` | 49 held. N3 and N5 were broken by 503s for 2 of 24,022 calls of subjects. |
| Its `farewells` and `shedding`, and `gates` with nine owners and `-light` | Passed. |
| The reproductions of old bugs | Of 152, 120 passed, 7 showed and 19 gave no verdict when we last looked. The run was stopped before its end. |
| `revocation-storm`, `hot-tenant` and `region-dies` at full size; `merchants` and `plans-clumps` beside c367350c | Not run on this commit, but [on later ones](format-9-beside-c367350c.md). |

| Scenario | Normal network | Harsh network | The floor's p99 |
|---|---|---|---|
| `flood-edits` | 233 `stale`; a revocation took 2.25 s, against 1 | A revocation took 1.26 s | 20 to 28 ms |
| `mixed-callers` | Most calls took over 5 ms | The same | 264 ms to 1.1 s |
| `standby-near-limit` | Refusals for 7.1 s, against 3 | 7.8 s | 81 to 104 ms |
| `majority` | | Recovery was late | 111 ms |
| `rolling-restart` | | 99.87% first time, against 99.9 | 180 ms |
| `storm` | | 14 `stale` where no fault was | 35 ms |
| `subjects-rolling` | | 24 calls within their limits were refused | 85 ms |

No run broke a promise. We ran only `standby-near-limit` again, with a new seed and a higher priority. Its floor was then 2.1 ms, and it met every bar.

## On calm cores

Each of those ran once more, alone on twelve cores, on 58865d9e and with a new seed. Every promise held, and every bar was met.
The build and the seeds differ too, so this makes crowding the likely cause and does not prove it.

| Scenario | Network | The floor's p99, ms |
|---|---|---|
| `flood-edits` | Normal; harsh | 1.1; 1.0 |
| `mixed-callers` | Normal; harsh | 1.4; 1.7 |
| `standby-near-limit` | Harsh | 2.9 |
| `majority` | Harsh | 1.6 |
| `rolling-restart` | Harsh | 1.6 |
| `storm` | Harsh | 1.1 |
| `subjects-rolling` | Harsh | 2.1 |

## The reproductions that showed, or gave no verdict

P2 is a known issue. The others ran again, on f2769bd2 or later, at most a few at once.

| Reproductions | The first time | The second time |
|---|---|---|
| P4 | It allowed 16,349 of 10,000. It took 962 s, in a window that is only sure to last 400, so we take it to have spent two. | Exactly 10,000 for all three tenants, in 64 s |
| Q2 | 989 of 1,000 after a cut | 1,000. The script stops calling after 40 s, which may explain the first. |
| O7 | A revocation took 4.5 s. | 0.3 s |
| K2, L10, N12, O1, O2, Q1, Q5, Q15, R2 | They could not set their case up. | They passed, unchanged. |
| N2, X13, X20 | HAProxy did not start. They copy two of its files, and it now needs `tollgate-spoe.conf` too. | They passed once they copied that. |
| L4, Q12, R8, S1, S2, S5 | They no longer compiled. | They passed with today's functions and the same assertions. |
| U1, U2, U24 | They expect a month to expire with its first day, or import weak keys. | They passed with whole months and real keys. |
| W3 | It expects a dead gate's loss to shrink with a lowering. | That [now counts in full](../../docs/limits.md#lowering-a-limit-during-a-fault). The tenant got 1 of 400, and all 400 after `limit reopen`. |

### A lowering's first second

N5 gave no verdict in five runs of five, because its own control was allowed 186 to 206 calls under a limit of 100. **Read the log of a run with no verdict.**
A plain lowering from 1,000 to 100 did the same, and the last such call came within 0.7 s. That keeps the promise of 5 s, but c367350c held that control to 100.
The cause was that format 9 [stopped withholding received units](../superseded/lowerings-hold.md#short-windows) at a lowering.
It does so again, and N5 passes. Of the 80 calls that were left, six tenants got 77 to 80 within 7 s, the last of them after 4.5 s or more.

## The main benchmark

Full-size `plans` ran for 40 s on another machine, a quiet one of 32 cores, alternately with c367350c. Each cell has the whole run, and then its last 20 s. No answer was wrong.

| Build | Counts | Thousand decisions a CPU-second | p99.9, ms | The floor's | First time, % | Of an exceeded limit, % | A gate, GiB | A revocation's p99, ms |
|---|---|---|---|---|---|---|---|---|
| c367350c, warming the machine | Yes | 127; 143 | 387; 251 | 45.8; 6.7 | 99.60; 99.94 | 92.8; 95.1 | 1.97 | 436 |
| cf698949, the same | Yes | 193; 234 | 73.7; 20.5 | 13.3; 11.3 | 99.59; 99.95 | 92.6; 95.0 | 2.06 | 362 |
| c367350c | No | 136; 154 | 18.0; 7.5 | 7.3; 4.3 | 99.61; 99.94 | 92.7; 94.9 | 1.96 | 317 |
| cf698949 | Yes | 216; 276 | 21.6; 10.8 | 6.8; 4.1 | 99.59; 99.95 | 93.0; 95.5 | 2.09 | 348 |
| c367350c | Yes | 134; 149 | 54.8; 7.2 | 10.8; 4.2 | 99.60; 99.94 | 92.7; 95.0 | 1.96 | 322 |
| cf698949 | Yes | 217; 272 | 17.0; 8.2 | 4.7; 4.0 | 99.60; 99.95 | 93.1; 95.4 | 2.05 | 322 |
| c367350c | No | 131; 149 | 22.7; 6.8 | 7.3; 4.2 | 99.60; 99.94 | 92.2; 94.8 | 1.94 | 322 |
| cf698949 | Yes | 216; 272 | 22.4; 6.7 | 5.6; 3.8 | 99.59; 99.95 | 92.9; 95.4 | 2.05 | 322 |

That is 1.8 times the decisions, where the bar is 2. The warm tail is no better than c367350c's, and a gate takes 5 to 7% more memory.
