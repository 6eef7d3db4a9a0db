# Changed tests, read a second time

A test that is changed must be as strict as before, and somebody who did not change it checks that. Each section gives a verdict on each change. "Caught" means that a bug was planted and the test failed.

## Virtual time

**As strict as before, but for one test, which was moved back.** No assertion changed. Of the bounds on time, the lower ones cannot be met by a slow machine any more, and the allowances that grow with time have shrunk.
No test in virtual time dials a real socket. The tests that seemed most likely to need real time were given a bug:

| Test | Bug | |
|---|---|---|
| `TestSendersDoNotInterleave` | `Send` takes no lock | It hung until its timeout, where on the real clock it fails. **Moved back.** |
| The two `…WaitsForTurns…` | A reader takes no turn | Caught |
| `…HasOnlySoManyMessagesDecodedAtOnce`, `…HoldOnlyAFewLargeMessagesAtOnce`, `…OfVeryManyItemsIsNotDecoded`, `TestAFloodOfPingsIsReadSlowly` | Each one's bound is taken out | Caught |
| `TestAllBorrowersTogetherTakeOnlyAPartOfAGatesTime` | No pace | Caught |
| `TestSessionsAreSavedInRounds`, `…HasOneBatchOfSessionsInTheLogAtATime` | A round for each batch; no throttle for a guest | Caught |
| `TestCostlyEditsSlowDown…`, `TestAKeeperThatIsCatchingUpRefusesAtOnce`, `TestEnforceOutwaitsEveryOlderLease` | No slowing; no refusal; half the wait | Caught |
| `TestAProofCoversWhatAnyKeeperAcknowledged` | A proof is one version behind | Caught |
| The same | A keeper answers before it has proved that it is current | Missed, on the real clock too: the test has no keeper that lags |
| `TestAKeeperThatStopsAnswersTheSessionsThatWereOnTheirWay` | The keeper does not wait for those sessions | Missed, on the real clock too |

The last two are weak tests, and were so before. The rest of the moved tests were only scanned for their use of time. `replog/replica` starts no goroutine, so it loses nothing without the race detector.

## Excuses and void runs

| Change | Verdict |
|---|---|
| `stale`, `version_ahead` and `session_ahead` after a stall | Sound. They say nothing of the key, and the stall is long enough. |
| `quota_unavailable` after a stall | **Too loose, and mended.** It shows that the gate held a lease and took the key, so it would have hidden a revoked key that was taken, or a cut-off gate that decided. It is now excused only where an allow or a 429 would have passed. |
| A scenario is skipped if the clock stepped | **Too loose, and mended.** It also skipped a crash, a data race and a lost change. Those now fail, as do "forward" and "revoked", which do not go by the wall clock. Not tried with a real step. |
| `TestClientsLeaveASilentGateAndComeBack` is skipped after stalls of 0.5 s in all | **Too loose, and mended** to 1 s. It passed unexcused with a freeze of 0.9 s at each of ten moments. |
| A run on a full disk is void | **It failed when tried, and is mended.** On a disk of 200 MB the keepers crashed, and their logs came after the reason, so the last lines did not have it. A failure to judge the record also left it out. |

## Proxies

| Change | Verdict |
|---|---|
| A second `X-Forwarded-For` is a list | Right: the product changed, and the new cases check which address counts. |
| `passed` uses a scripted gate; the bucket's header is a plain test; an upload is compared by its hash | As strict or stricter. |
| `e2e/headers_test.go` became "large headers" | Stricter: the same 18,000 bytes, through each proxy and a real gate. |
| Caddy's upload fell from 1 MB to 400 KB | Only nginx needs that. **1 MB is restored** for the others. |
| Four tests run through every proxy; more forged headers; `withoutFailover` for a stranger's 200 | As strict or stricter. Each proxy must give one exact status. |

With its fix taken out, the new test failed for each of: a preflight's body (gate and Go middleware), a stranger's `X-Forwarded-Proto` (both), the gRPC port's 415, and an early answer in the gate and in Caddy.
The gate's upload stays whole with either `EnableFullDuplex` or `Connection: close`, so that test fails only without both.

## The command

| Change | Verdict |
|---|---|
| `--allow-weak-keys` in scripts | As strict: nothing else changed in them. `import-slips.txtar` covers the default. |
| The recorder imports tables of ids | The same keys and tenants. It no longer sends a list with `--tenant`, which the scripts do. |
| `FuzzKeySources` counts CR as a line end | Right, since the product now does. It tries four sets of options for two. |
| The chart's `everything` | Stricter. |
| `TestRandomKeysAreTaken` (new) | Too small a sample: see [the import's page](../bugs/import-guessable-keys.md#real-keys-that-were-refused). |

With its fix taken out, the new test failed for each of: a heading as a key, a key that moves, a file in Latin-1, and a flag given twice.
