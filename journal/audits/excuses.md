# The checks' loosenings and excuses

**Some are undone or narrowed, and many remain.** An outside reading listed the fault tests that were loosened between 0.1.0 and 0.2.0, and the excuses in the checkers. No stricter check has yet found an overspend or a lost count.

## Loosenings

| Loosening | State | What holds now |
|---|---|---|
| A stepped clock skipped a failed scenario | Undone earlier | A void run never passes. |
| `merchants` had added tenants | Undone | It runs alone, without the race detector, and passed three runs of three. A small scale still shrinks its bursts. Under the detector they queue, which *local* takes for a wait on another region. So no run of it now looks for races. |
| The shadow adversary had 15 more tries | Undone | It also calls gates that are not listed. 500 fresh histories passed. |
| One stall could void a break of *local* | Narrowed | Only the overlap is taken off a call. Stalls must explain at least half of the calls. |
| The recorder's known issues had no bound | Narrowed | In a long window, gates' kills excuse 3% and their last 30 s of calls. Only a unit test has met that bound. Short windows, buckets and runs with a lost disk or a fault of that region's keeper have none. |
| The old checker's tests were deleted | Narrowed | The suite falsifies a sample of a record of every client but the TypeScript one, and 168 of its 178 checks must fail more often. `lab/recorder/testdata/blind.txt` lists the other 10, of which only some have a handmade case. In the whole record, 166 of 186 were shown to fail. |
| The broker's judge | Narrowed | Homes are kept by tenant, but not by window. `replaced` goes by the losses that the judge accepted. `writeOffCounts` is kept, since the log cannot know that a dead gate had no count. |
| Two excuses for `limit_reached` | One narrowed | `stale` from a gate that has long had no lease is no charge. A retired region may still bring back a whole window, since the record lacks what it forfeited. |
| Refusals after a stall | Narrowed | Repeats end after two minutes. `every` fails if all of a gate's answers are excused. `decided` fails if a denial follows a lack of units. The skips in `front` and `lab/load`, and the witness inside `front`'s process, were not reached. |
| Two buckets' longer waits, and 69 calls for 215 | Kept | Each is the stated price of a fix. |

## Other excuses that were narrowed

| Where | Now |
|---|---|
| The recorder's bills | Only a gate's last 15 s before a kill or a damaged disk are excused. A keeper's crash or lost disk and a gate's old copy excuse nothing. One run each of `bills`, `copies` and `mixed` held. None damaged a gate's disk. |
| `knownbug` | Every panic, race or timeout fails the test, unless it is the symptom. |
| The verifier's buckets | A span across an edit is held to the terms around it. It had gone by the highest of the whole run. The two seconds more are in the promise. |
| Unjudged answers | An allow fails the run if no fate that was tried explains it. |
| The broker's judge | A lowering is judged after a grant in every history, unless the window began afresh or the cluster was restored. |
| The verifier | An expired key starts no session, if no edit touched it. Only an unjudged allow turns off the check of refusals. |
| The weathers and squalls | A call that has waited is judged like any other, so a lowering holds it too. |
| The simulation | A keeper whose removal was asked for may stop only because it was removed. |

## Tests that fixes had eased

Second readers found these. Nobody has yet read the mends a second time.

| Test | Now |
|---|---|
| BU15's bar of 48 | The control wants 50 again. After a burst 50 was wrong: the usual region is promised over half of 400, so four others cannot have 50 each. |
| EV17 | A far log with a pause of 2 s is asserted again. |
| `TestRateLimitCountsCallsAtOtherGates` | Its split burst stays, since a whole one no longer shows the bug. A new test wants a first burst of 100 to pass, and the header to be exact after it. |
| CO4, OP4 and LE5 | What is left of each has a test again, which is expected to fail. Two demotions at once also go through the real `Demote`. |
| CO5 and CL8 | The control with room is back, and so is the Go client's probe in a flood. The TypeScript client's probe has no such test. |
| CA11 | To want the store to call the key revoked was wrong: [the log is the same whoever lied](../bugs/ca11-false-proof-lifts-a-revocation.md). |
| The lab's removal of a member | Only a repeat may get `not_found`. |
| Proxies' advice | It must be the advice for that case, with a 502 or a broken answer. All 40 tries after a 103 may still be refused. |
| Not mended | No test undoes a voiding that 0.2.0 took, or sends a notice of arrears through a real keeper. The admin's test of measured time has no bound on its loop. |

## Excuses that were not reached

- **Overspends:** a lowering after a restore or a fresh reopening, a grant's size (which is the ledger's own word), a shadow's calls at an unlisted gate in the safety adversary, and the plots that the simulation lacks.
- **Refusals:** a kill in a weather or a short window, windows with edits or shadows, buckets' and subjects' 429s, `RateLimit` headers, restores, and the simulation's long windows.
- **Others:** unjudged refusals only warn. The recorder's unmodelled clients, its test of a healthy gate, and its clients with no token are as they were.

## A stepped clock breaks *sessions* and *same answer*, and the verifier is wrong

Four runs of `plans` are [said to have broken](../decisions/virtual-time.md#void-runs) those two. The record's clock is monotonic, so a step of the machine's clock is a step of all nodes.
We stepped all nodes for 20 s of a run of 30, with a thousandth of the data of `plans`, 10,000 calls and 2,000 new sessions a second.

| Step | *Sessions* | *Same answer* | *Bounded* | Left, by the nodes' clock |
|---|---|---|---|---|
| None | 0 | 0 | 0 | |
| 60 ms | 0 | 2 | 6,699 | 1 |
| -60 ms | 0 | 1 | 6,579 | 3 |
| 500 ms | 16 | 18 | 89,267 | 6 |
| -500 ms | 19 | 10 | 89,537 | 7 |

For the last column, a patched verifier judged expiries and open windows by the stepped clock, with its usual 25 ms. It took either clock for 500 ms after each step, since a node believes a step only once others agree.
Neither promise was then broken, and no named window was overspent. All that is left is a true second that holds parts of two windows, which [the guarantees](../../docs/guarantees.md) allow of wrong clocks.
So the product is right, and the verifier's assumption fails. Such a run is void, and never passes.

**A wrong guess.** A first trial broke no session, and we took them all to last 15 minutes. One in fifty lasts 2 s, and that trial started only ten a second.

**What cannot be shown.** The four records are lost. Their note does not name *bounded*, which every step broke. So a step is a cause that fits, and is not proven to be theirs.

## Seeds

- The broker's 7750161 [still fails](../bugs/reached-with-nothing-spent.md), and now has a test.
- These pass, and are now played: the broker's 1201500, 1221199, 1251213 and 1321335, the squalls 4430013 and 4610894, and the simulation's 96019177 and 96023866.
- These pass, and were not pinned: the broker's 4464, 6371 and 1206369, and the weathers 4430024 and 98000139.

A seed plays differently once the code changes, so a pass does not show a fix.

## Tests that fail now and then

`TestATenantIsRefusedOnceItsCommandsHaveReallyTakenTooLong` now runs in virtual time, so a starved tenant earns nothing while it spends.

The packages of `make unit`, but for `lab/plant` and `lab/next`, then ran once with the race detector on four cores, frozen for 49% of the time and up to 2.5 s at once. Of their tests 2,763 passed and none failed.
That includes this test, `TestScripts` and `TestABurstIsRetriedOnceAfterItsRetryAfter`, whose failures under longer freezes remain unexplained. Both cases of `TestClientsLeaveASilentGateAndComeBack` skipped themselves.
The tests that start clusters or run alone were not run starved, and no cause of theirs was found.

## Leads

Each was seen on a busy machine, and has no test.

- In the recorder's `-faults bills -seed 5602 -for 120s`, an idle bucket of 100 that had been edited gave 98 calls, where 99 are wanted. No gate was killed. That run also broke B12 and D39, on 6 and 4 slow calls.
- That bucket gave 98 again in `-faults mixed -seed 5611 -for 40s`.
- In `-faults copies -seed 5612 -for 100s`, a keeper showed a key's last use, returned on an old disk, and showed none for some seconds. D56 also broke in `-faults bills -seed 5602 -for 100s`.
- Those three runs shared four cores with other tests, and broke B12, D38 and D39 on slow calls.
- "Each proxy passed a first upload" failed once in each of five runs. Where we looked it was Traefik, which was not on the path.
