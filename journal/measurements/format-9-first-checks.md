# The long checks, on the first changes of format 9

This page only records runs, good and bad. All shared one machine of 32 cores with other work. [Another page](format-9-first-fixes.md) has the benchmark.

| Check | Commit | Result |
|---|---|---|
| `make test` in a fresh clone, at a load average of 100 to 220 | 60827539 | One test of 4,200 failed: `plans` broke "local" while the floor was as slow. [Such a run is now void.](../decisions/virtual-time.md#void-runs) It took 27 minutes. |
| `make unit`, frozen for half of the time in bursts of up to 2.5 s | Before the last mends | Three failed. A gate went `stale` as it must, a survey missed a gate, and the command took its own stall for a keeper's. |
| The same, with the same seed for the freezes | 67db2127 | All 1,044 passed. The tests that only compute were not run frozen. |
| The outside readers' reproductions N1 to N12 and X1 to X20 | e6eaeb27 | All 32 passed. |
| Their older reproductions | Various | Only Q, W and U ran. U1 and U2 fail because they expect the oldest month of a bill to be dropped, and [it is now kept](../bugs/u21-u33-month.md). U24 fails because it imports keys such as `k0`, which [are now refused](../bugs/import-guessable-keys.md). |
| `tollgate-lab plant` | bbd2e5dc | All 30 bugs were caught, and every control passed. The broker's 45 planted rules were caught earlier, before the last changes to the holder. |
| 20,000 seeds of the simulation, from 70000000 | e6eaeb27 | [Four missed a bar of 10 s](../bugs/l14-retries-pile-up.md) by one or two. Quota changed once more afterwards, in 4ded89e3. |
| `faults/upgrade.yaml` from the real c367350c, with usage checked | 67db2127 | Every promise held over 248,191 calls, and none of 124,000 through the Go client failed. |

**Not run:** `make faults`, `lab/audit`, the recorder on the last commits, and the scenarios of `overload/` at their full rates on idle cores.
