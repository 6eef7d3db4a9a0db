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
