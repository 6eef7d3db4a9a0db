# Attempts to break the fixes to enforced shadows and to new gates

Somebody who wrote none of those fixes tried to break them in simulation, and read the tests that changed.
**That found four ways to pass a lowered or newly enforced long limit, more than 5 s after the edit. Three are fixed, and [one is open](#a-debt-that-is-known-late).** Two rules had lost their tests, and have them again.

## Faults just after an edit

Brokers lend as usual for the 2 s in which regions settle an edit. So we began faults in that time, in a window that was nearly spent. The stories are in `broker/grace_test.go`.

| Story | Seen | Fix |
|---|---|---|
| A gate takes units in those 2 s and then loses its broker, so no recall reaches it. | 10 to 50 calls over 20,000 | It drops them after 1 s with no answer. |
| A broker hears of the edit 4.5 s late while the log has no leader, and lends for 2 s from then. | 200 to 250 over 20,000 | It goes by its wall clock too. |
| A region settles an enforcement, spends, and is cut off. Another then reports a debt. | 1,100 of 1,000 | The silent region counts as having spent its whole share, as it did after a lowering. |

A sweep of 432 such faults and timings showed the first two, and nothing once they were fixed.
An adversary that crowds random faults into the 5 s after the edit then overspent in 3 of 8,000 histories, and in 2 after the third fix. It is not in the suite, since it still fails.
In 13 more, the judge objected to the size of a write-off. We read one: the gate had earned its units with a shadow's calls, which the judge does not count.

## A debt that is known late

**[Fixed since](../bugs/late-debt.md).** Once a region's debt is known, each other region uses only a part of its share, and trusts the rest to do the same. But one of them may have spent more than that part in the first 2 s.
While that one is silent, the others count its whole share. Its keeper's first entry ends the silence, and they lend before its broker has reported.

In `TestALoweringHoldsAsARegionThatHadSettledReturns`, which is expected to fail, a window that was lowered to 1,000 ends at 1,100. The old limit still holds.
It took two faults that overlap, as did both histories that are left. In one of those, a log with no leader had held up the report.

A cure would have each region confirm that it has heard of the debts, and count its whole share until then. It is not built.

## What held

| Attempt | Result |
|---|---|
| 3,600 histories of enforced shadows, with fuller windows, lost messages, new regions, further edits, or units from before the shadow | None overspent or stranded. |
| Each adversary of package broker, on eight times its usual number of fresh seeds | None overspent. Three stranded, as they do without the third fix. |
| 270 floods of a ten-minute window after a deploy, with 2 to 12 gates, a third of them with a hung gate (af7cd25c) | None overspent. As many calls passed as without the change, and `limit_reached` was said at least as often. Beside a hung gate, 11 calls were still waiting when their flood ended, where none had been. |
| Differences from c367350c in format 8 | None that changes the ledger, by reading only. No simulation has nodes of both builds. |
| Polls that wait (4378c1e3), and a gate that races its witness (e5abbc0b) | Nothing, by reading. Each only delays a message. |

## Withholding at a short limit's lowering

With 12011bd0, package safety overspent on none of four fresh sets of seeds. Three histories broke other promises, and are open. Play one with `-first-weather SEED -weathers 1`.

| Seed | Test | Seen | Without that commit |
|---|---|---|---|
| 4430013 | `TestEditsAmidStopsLostFramesAndLateSealsCostNoUnit` | `limit_reached` at 521 of 817, taken back 7 s later. The other 296 were still withheld, 18 s after a lowering that was partly undone, and two regions had stopped. | **Passes** |
| 4610894 | The same | `limit_reached` at 1,926 of 1,984, taken back 0.1 s later | The same |
| 4430024 | `TestARaiseAfterALoweringCanBeSpentWhileADeployGoesOn` | 200 of 900 were spent 15 s after a raise | The same |

Seed 98000139 fails the last test too, at 591 of 900, with and without the commit.
The first test so failed 2 of 6,000 histories. That is too few to say whether the commit makes this more likely.

## Tests and checkers that changed with those fixes

Verdicts are by reading, unless they say otherwise.

| Change | Verdict |
|---|---|
| The shadows' adversary ends with 15 tries at one gate (e74ac587) | **Looser about time,** and the same about units. We replayed its three failures: the last 1 to 25 units of 3,000 had not met a client that changed regions each second. The other adversaries' clients stay at one gate too. |
| `front` excuses `stale` after a stall (6f10e2ee) | **More tests have the excuse,** and a few are skipped by it. It needs a longer stall than before, covers no other answer, and never applies to a test that runs alone. |
| A returning region (cc7621cf) | Stricter. Two twins gained a gate, without which their good halves would fail. |
| A starved machine (58865d9e) | Stricter, but for one case: a single stall can now void a run, if it met most of the slow calls. A void run never passes. |
| `TestAGateThatIsReadyHoldsACallForItsWait`, the recorder's excuse for a new gate, Caddy's health checks | Stricter. |
| The split of `safety/bucket_test.go`, and the shared set-up in `archive` and `admin` | The same seeds, moves and assertions. |
| `TestBatchesArePacedLongerAndNoSooner` | Gone with its code. |

## Files that had lost lines since c367350c

| File | Verdict |
|---|---|
| `gate/depositfile_test.go` | Three tests moved. **Nothing tested the word to neighbours of format 8,** which the fourth had. Restored; with that word taken out, only the new test of the package fails. |
| `archive/archive_test.go` | **That a removed keeper refuses reports had no test** since tickets went. Restored for a keeper with no proofs, and planted likewise. A month is now shown for 30 days longer. |
| `broker/lowering_test.go` | Format 8 keeps every bound. **Format 9 wants less in five stories,** such as 69 of 500 for 215, since a loss now counts in full. That is [the price of lowerings that hold](../superseded/lowerings-hold.md), and a known issue. |
| `broker/stories_test.go` | Format 8 keeps its exact figures, and format 9 has exact ones of its own. |
| `broker/upgrade_test.go`, `ledger/format6_test.go`, `store/aged_test.go` | Only formats before 8 went. Format 8 has the adversary and a digest. |
| `store/unreleased_test.go` | [Read before](changed-tests-quota.md#formats), and its lost case restored then. |
| `gate/usage_test.go`, `gate/hungstop_test.go`, `holder/mail_test.go` | Moved with the same assertions, but for one test of tickets. One no longer ends a real lane; with that call taken out, another test fails. |
| `replog/stall_linux_test.go` | The timer moved to package clock, where `TestAFreezeDoesNotUseUpATimer` freezes a real process. |
| `safety/bucket_test.go` | The judge is stricter. Two tests of format 7 went, and two wait 2 s longer for [a weaker promise](last-changes.md). |
| `e2e/tunnel_test.go`, `e2e/proxy_test.go` | Stricter: more proxies, and more forged headers. |
| `archive/starts_test.go` | Two expected failures now must pass. In format 9 a start must be shown to have ended, so some stories show that. Two new tests keep format 8's rule. |
| `lab/verify/refusals.go` and its twins | Stricter about crashes, pauses and buckets. Its new excuses are for new features: retirements, a call's own cost, and charges at another gate. |
