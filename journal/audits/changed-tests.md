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

## The last changes, and the readers' own

The reader of these wrote none of them. Every verdict is by reading: no test was run and no bug was planted. A mend that is named here had not been made when it was written.

| Change | Verdict |
|---|---|
| `TestADrainAnswersWhatIsInFlight` is skipped if an answer is `stale` after 1.4 s of stalls | **Too loose.** The stall is long enough, since the count leaves out 0.1 s of each. But one `stale` skips the checks of the other two answers, so it would hide an allow of a call that asked for a future version. Each answer should be judged by itself, and only its own `stale` excused. |
| `shadow.txtar` waits up to a minute for its last count | **Too loose.** A count that lacks a silent gate comes with a warning, and is no wrong answer. But the wait also passes over a wrong count with no warning. It should ask again only after that warning. |
| The command times a try by the time that it was awake | No test changed. The whole call's limit is still on the plain clock. |
| A run that breaks only "local" is void if the floor's median is 50 ms | **Too loose in two ways,** though any other broken promise, a crash or a stuck keeper still fails. A missed bar, or no decided call, is voided with it: "local" should be the run's only failure. And the floor is timed from when a call was due, and "local" from when it was sent, so a generator that lags can void a gate that really waits. Both should be timed from the sending. |
| Half of the room for clusters waits for idle cores | As strict. No test's own load, faults or limits changed, though tests meet less contention by chance. |
| A stepped clock no longer excuses a crash, a race, "saved", "forward" or "revoked" | Stricter. **It still excuses keepers that took no change** for three minutes, which are timed by the monotonic clock. That should fail too. |
| `quota_unavailable` in `want` and `every`; 1 s in `TestClientsLeaveASilentGateAndComeBack`; `TestSendersDoNotInterleave` on the real clock; the upload of 1 MB | Each is stricter than what it replaced. |
| The lab's `Repeat`, and `TestRepeatsComeAllAtOnce` | Stricter than the last release's: the same flood, times and rule, and then a new change at every keeper. |
| The long stall's old timing, and its control on eight seeds | The long stall is as it was. The control takes any count above 0 where a change is unsealed, as on seed 0. That is [V1](../bugs/loosened-limits.md), which has its own test, and every other case still needs 48. Accepted. |
| Three tests of two starts run in format 8 too; a doubled `virtual.Runs` is gone | Stricter, with the same assertions; and no change. |
| A squall sends no farewell; `note` allows for a limit that is not made | As strict. A squall's gates had closed by then, and so sent none. `note` only tells a failure's story. |
| `quotasim` builds its own farewell | As strict as before, but today's gates send none. Simulations that go on to `Close` get both, so they could miss a last deposit that fails to say it. Only those that never close should send it. |
| `TestAnHeirThatCannotYetOpenAWindow…` also stops the heir; two more JWTs for each way to ask | More cases, with the same assertions. |
| JWTs and keyless calls through each proxy (new) | **Too loose.** `decided` asks again after any 503, with no stall measured and nothing counted, even for a call with no token. Only `overloaded`, for a JWT, needs that. |
| The console's test revokes `main/alice` in place of `alice` | The token must still be refused, but **a plain subject is no longer tried** in the console. It should try both. |
| `TestTheDocumentedExamplesAreValid` reads the package's README | As strict. All four examples moved there, and none is left in the old page. |

**Mended after that reading.** The test of a drain excuses each `stale` by itself. A starved run is void only if "local" is its one failure, and by the floor's time from the send. The script of shadow rules waits only for a count that is whole.
That showed that a tenant was not told when a count lacked a gate, and it now is. A keeper that takes no change is never excused. The saved failure of the inbox's test passes, with 100,000 more draws, so we take it for a planted bug's, and deleted it.
**Not mended:** `decided` still retries any 503, the console's test no longer tries a plain subject, and `quotasim` still sends a farewell.

## Lowerings that hold, and declared homes

**Most changes were forced by [the new promise](../superseded/lowerings-hold.md), but only for format 9. One hid a bug in the product, and one check was looser than the docs.** All are mended.

| Change | Verdict |
|---|---|
| The two `TestALowering…UsualRegion…` lower to 800 and not 100; three `TestALoss…` ask for 69 and not 215; `TestADeadGatesSeat…` lowers to 900 and not 400; `TestALimitThatATenantNeverHad…` asks for 48 and not 49 | Forced in format 9. **Format 8 still promises the old figures, and five of these failed there.** All now run in both formats, each with its own bar. The first two asked for 230 in format 9, and now ask for 369. |
| `TestALossJustAfterAConfirmedLowering…` waits for `Settled` | As strict. It failed in format 8 too, and runs in both. |
| `TestWhatALaggingBrokerLent…` waits for 2 s | The race that it aimed at exists only in format 8, where the old wait is back. |
| `faultless` is gone from the judge | Stricter in format 9, and **nothing held format 8 to the exact bound.** It is back for that. |
| Three planted bugs went with `LendableUnheard` | **Restored,** with that code. |
| Eight planted bugs are judged by format 8's digest | That shows any change, but not that a rule is needed. Most of their stories and histories now run in format 8 as well. |
| `beyondShares` goes by the window's highest limit | **Too loose, and mended.** It excused a power loss a week after a lowering, which is [W4](../bugs/w4-w9-w10-debts.md). It now goes by the highest limit since the region last settled. |
| `beyondShares` allows a declared home 85% | Sound: that is the stated price, and no earlier test declares a home. It now has the bound of 100,000 calls too. It still excuses a region that was ever any tenant's home. |
| `spend` delivers frames before it pauses | **It hid a bug, and is as it was again.** See below. |
| `TestATenantLosesOnlyARegionsPart…` asks for 900 and not 450 | Stricter. |
| `TestATenantDoesNotWaitForAnAbsentee…` lowers to 30 and not 500 | Forced. Under 500 the absentee now has something to give back. |
| `TestALoweringJustAfterAnEdge…` cuts the region off | Forced, with the same assertion. A region that has settled rightly has a lower exposure. |
| `TestALoweringHoldsThoughGatesDie` | Stricter, in format 9. Format 8 has a test of its own now. |
| `TestADeletedLimitIsNotDealt` commits the farewell first | Forced, since windows of 10 s now pledge. The assertion is the same. |
| The stale keeper of a migration has an earlier index | Sound. Two keepers at one index have the same rows. |

**The bug behind `spend`.** A gate that had once stood in for a slow holder kept its view of the account. Its timer then told its own table that the window was only dry, over the holder's word that it was spent. So `limit_reached` was taken back.
With the old helper, 17 of 400 seeds of `TestALoweringAfterAKillCostsNoMoreThanTheDeadGateWasDealt` failed. The changed helper left 2. With the old helper and the fix in `holder/level.go`, none does.

**Two planted bugs that no story caught** were "it settles only once the log knows what it has spent" and "or of a limit that was raised beyond it". Nor had the histories caught them when we stopped those, after over five minutes.
`TestALoweringIsNotSettledWhileTheLogLacksADeadGatesSeat` and `TestARegionThatIsPastItsHorizonLendsNoneOfARaise` now overspend without those rules, so all 49 of the broker's are caught.

## The tests that the last fixes eased

**Four of these eight had lost something, and are mended. The product passes them as it is.** The reader wrote none of the changes.

| Commit | Change | Verdict |
|---|---|---|
| 56c0b2fe | For a deleted limit, the broker's judge allowed all that had ever been granted. | **Too loose, and mended.** After a lowering a grant is worth less than that. The log keeps a deleted account until it retires, so the judge asks it as for any other. The wider bound is left only where a restore has undone the limit, and the judge used to crash. |
| 4b8b04d9 | `TestABodyIsJudgedByWhenItCame` gave a length to each body that its handler begins. | **Was weaker.** Nothing checked that the late end of a begun stream is withheld. Every case now runs with a length and without. That such a stream may lose an end that came in time is a known issue, and now has a test that is expected to fail. |
| 62fa38eb | A wait had to pass 90% of a bucket's burst, and not 95%. The old control was dropped. | **Was weaker.** It is 95% again, for every bucket and moment, and the control is back. |
| 32cf7972 | A late try sent its condition, so one with none was not tested. | **Was weaker.** The old test is back beside the new, and is still expected to fail. |
| 13b28a83 | The call that should pass in the end costs 295 of 300, and not all. | As strict on what passed: 255 and 285 still must. The promise changed, so that a cost over 295 is told `limit_reached`. That is now checked for 300 too. |
| 220409ca | A gate stops with a disk, where it was killed. | Forced, since a gate with no counts now waits five minutes. It still catches a reopening that lifts no doubt. The killed gate is back as a second test, with that wait, and catches it too. |
| 97c7ac14 | A coarse bucket is set up in format 8. | As strict: the raise, the calls and the judge are the same. It was weak before. With its rule taken out, 48 variations of it kept the bound too, and `TestALowerRateLeavesAFullBucketFull` is what fails. |
| 13455a82 | The simulation lets a removed keeper give up proposals that are awaited. | As strict. The same keepers were allowed to stop, which left the same proposals unanswered, and any other fails the run. The replica's test now wants the exact last proposal. |

## Tests that changed with the fixes of proxies, middlewares and last uses

In each case the reader did not write the change.

| Commit | Change | Verdict |
|---|---|---|
| 9e91f88f | `TestLargeGRPCCallsAtOnceEachRunOnce` times each call, and not all 800 together. | As strict on repeats and hangs, and looser on speed. |
| 5335d8f2 | The long uploads wait halfway for the API's answer, and a new one shows PX4 behind HAProxy. | Slightly stricter. |
| d9a88d87, f21604a7 | A download counts sweeps and not seconds, and a late hijack waits for the read. | As strict. |
| e10bb30b, 9f3cc254 | The eased tests above, and the waits of proxies. | Stricter. |
| 2c572d2f | A late `member add` sends its condition. | **Was weaker.** The case with none is back, and is expected to fail. |
| bb7651d2 | A test of last uses waited for the write. Another deletes a new kind of file too. | **The first hid a bug,** which [is mended](../bugs/tm6-use-lost-as-a-gate-stops.md). The second is as strict. |
| 18b3521c | `TestACutAnswerDoesNotLookWholeInHTTP10` runs behind a writer that ignores future deadlines. | The same assertions, but it no longer has net/http's bare writer, or a caller that reads nothing for 5 s. |
| 3d3462bc | A test of servers that are handed connections expects TY6 at a third server. | **Weaker.** That server's sockets are now refused until the first plain call, which the known issues say. |

## The month of deploys says farewells

**The change to `TestAMonthOfDeploys` in cf32bcdc is forced, and its limits are as strict.** The reader did not write it.

- Each gate of the daily deploy now has its farewell committed. The log does that for a real gate once it has its last deposit (`recordTaken`), and this world's gates make none.
- The old test fails on the new code for one reason only, on all 62 days: each of six gates keeps one clean stop, where none was allowed. That number does not grow, and the judge of calls finds nothing.
- With clean stops never dropped, the new test fails from the first day.

It covers a little less. The farewell always comes before the successor starts, so the month no longer has a deploy whose farewell is late or lost. `TestAnOldListThatNamesAStoppedGateCostsAnEnforcedShadowNothing` has stops with no farewell.
