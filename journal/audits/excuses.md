# The checks' loosenings and excuses

**Some are undone or narrowed, and many remain.** An outside reading listed the fault tests that were loosened between 0.1.0 and 0.2.0, and the excuses in the checkers. No stricter check has yet found an overspend or a lost count.

## Loosenings

| Loosening | State | What holds now |
|---|---|---|
| A stepped clock skipped a failed scenario | Undone earlier | A void run never passes. |
| `merchants` had added tenants | Undone | It runs alone, without the race detector, and passed three runs of three. A small scale still shrinks its bursts. |
| The shadow adversary had 15 more tries | Undone | It also calls gates that are not listed. 500 fresh histories passed. |
| One stall could void a break of *local* | Narrowed | Only the overlap is taken off a call. Stalls must explain at least half of the calls. |
| The recorder's known issues had no bound | Narrowed | In a long window, gates' kills excuse 3% and their last 30 s of calls. Only a unit test has met that bound. Short windows, buckets and runs with a keeper's fault have none. |
| The old checker's tests were deleted | Not reached | No full record is falsified in the suite. |
| The broker's judge | Narrowed | Homes are kept by tenant, but not by window. `replaced` goes by the losses that the judge accepted. `writeOffCounts` is kept, since the log cannot know that a dead gate had no count. |
| Two excuses for `limit_reached` | One narrowed | `stale` from a gate that has long had no lease is no charge. A retired region may still bring back a whole window, since the record lacks what it forfeited. |
| Refusals after a stall | Narrowed | Repeats end after two minutes. `every` fails if all of a gate's answers are excused. `decided` fails if a denial follows a lack of units. The skips in `front` and `lab/load`, and the witness inside `front`'s process, were not reached. |
| Two buckets' longer waits, and 69 calls for 215 | Kept | Each is the stated price of a fix. |

## Other excuses that were narrowed

| Where | Now |
|---|---|
| The recorder's last bill | A keeper's crash excuses no count. A lost or spoilt disk still does. A run with three kills held, though its disk faults excused many calls. |
| `knownbug` | A panic or a timeout fails the test, unless it is the symptom. |
| The verifier | An expired key starts no session, if no edit touched it. Only an unjudged allow turns off the check of refusals. |
| The weathers | Every allow counts against the highest limit. |
| The simulation | A keeper whose removal was asked for may stop only because it was removed. |

**One check is looser, and needs a second reading.** A keeper that is removed and added again now joins afresh, and its driver calls the outcome of its old proposals unknown. The simulation took that for a lost proposal, in seeds 31 and 96023866 of `members`. It now lets the log pass over those that were awaited when the incarnation ended.

## Excuses that were not reached

- **Overspends:** buckets' spans with an edit, the highest limit in the safety and subjects' adversaries, lowerings after a grant, and the plots that the simulation lacks.
- **Counts:** an ended hour after a gate's old or damaged copy, and the 15 s before a kill.
- **Refusals:** a kill in a weather or a short window, windows with edits or shadows, buckets' and subjects' 429s, `RateLimit` headers, restores, and the simulation's long windows.
- **Others:** unjudged answers only warn. The recorder's unmodelled clients, its test of a healthy gate, and its clients with no token are as they were.

## A stepped clock does not explain the four runs of `plans`

Those runs are [said to have broken](../decisions/virtual-time.md#void-runs) *sessions* and *same answer*. The record's clock is monotonic, so a step of the machine's clock is a step of all nodes. We stepped all nodes forward and back in `plans`, for 30 s at scale 0.001.

| Step | Clock error given to the verifier | Broken |
|---|---|---|
| 60 ms | None | *bounded*, 945 times |
| 3 s | None | *bounded* 25,243 times, and *same answer* twice, at a key's expiry |
| The same record | 2.9 s | *bounded* |
| The same record | 3 s | Nothing |

So under a step the product is right by its own clock, and the verifier's assumption is wrong. But a step breaks *bounded* first, which the note of those runs does not name. It did not break *sessions*, which last 15 minutes in a run of five. **Their cause is still unknown.**

## Seeds

- The broker's 7750161 [still fails](../bugs/reached-with-nothing-spent.md), and now has a test.
- These pass, and are now played: the broker's 1201500, 1221199, 1251213 and 1321335, the squalls 4430013 and 4610894, and the simulation's 96019177 and 96023866.
- These pass, and were not pinned: the broker's 4464, 6371 and 1206369, and the weathers 4430024 and 98000139.

A seed plays differently once the code changes, so a pass does not show a fix.

## Tests that fail now and then

`TestATenantIsRefusedOnceItsCommandsHaveReallyTakenTooLong` now runs in virtual time, so a starved tenant earns nothing while it spends. It was not run starved. The others were not reached.

## Leads

Each was seen on a busy machine, and has no test.

- In the recorder's `-faults bills -seed 5602 -for 120s`, an idle bucket of 100 that had been edited gave 98 calls, where 99 are wanted. No gate was killed. That run also broke B12 and D39, on 6 and 4 slow calls.
- "Each proxy passed a first upload" failed once in that run, and once, for Traefik, in `-faults keepers -seed 5601 -gates 1`.
