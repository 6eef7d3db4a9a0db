# The long checks, on the last change of format 9's product

**No check saw a wrong allow or a lost change. Several bounds on time were missed, and the seeds and the old reproductions were cut short.**
All ran on cf698949, at the same time, on 32 full cores. So crowding may explain a missed time, and we have not shown that it does.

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
| `revocation-storm`, `hot-tenant` and `region-dies` at full size; `merchants` and `plans-clumps` beside c367350c | **Not run.** |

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

## The reproductions that showed

- **P2** is a known issue.
- **U1, U2 and U24** expect what has since changed on purpose: a month now expires whole, and weak keys are refused.
- **P4** allowed 16,349 of 10,000, even to its control. It took 962 s, in a window that is only sure to last 400, so we take it to have spent two. We did not repeat it.
- **Q2** ended at 989 of 1,000 after a cut, and **O7** saw a revocation take 4.5 s. Neither is explained. Run them on a calm machine first.

Of those with no verdict, six no longer compile (L4, Q12, R8, S1, S2 and S5), and the rest could not set their case up.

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
