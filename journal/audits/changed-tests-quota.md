# The tests of quota and formats that changed with format 9

Somebody who wrote none of those changes read each changed test beside its earlier text, and then tried to break the changes.
**Every test is as strict as before, or went with its code. One case had been lost, and is back.** Verdicts are by reading, unless they say that a bug was planted.

## Windows of under an hour, and buckets

| Test | Verdict |
|---|---|
| `TestALoweringAllowsAtMost…DebtorsAreDead` | Stricter above (100, not 100 and one for each gate), and the same below. Its kills are now reported as deaths, which is what its name says. Silent debtors have tests of their own in `silent_test.go`. |
| Expected failures made ordinary: C28, C30, C31, C32, Q17, Q19, Q20, T12, T25 and two of T10's | Stricter. Q17's two now want exactly 50 more calls, and have a control. |
| The two `…KeepsItsBound` twins, deleted | No loss. The window's test wants exactly the limit on the same inputs, and the bucket's plays the same steps under the same judge. |
| `…AfterARegionHasStoppedForGoodIsWhole`, 6 s for 63 | Stricter. |
| `TestNothingIsGainedFromALimitThatWasOnlyStaged` | The same assertion, and a case more. |
| `TestASnapshotGivesNoDrawOfAnEarlierAccountWithTheSameID`, in format 8 | As strict. Format 9 refuses the draw, and a planted rule holds it to that. |
| The model's `putAccount`, `stage` and `finishAt` | They follow the store's `putAccount` and `addSlot`. |
| Four planted rules moved, six new | None was dropped. The two that were rewritten matched lines that are gone. |
| `TestARetiredAccountsIDIsUsedAgain`, 20 minutes for 10, and seals in two tests of the store | The product's wait did grow. A new test holds what happens at 10 minutes. |
| `TestAFrameThatArrivesTwiceCountsOnceInFormat7`, deleted | Its rule still serves frames that are not kept. **Planted:** three other tests fail without it. |
| The tests of a recount, of no surplus and of lost frames in format 7, and C26's | Their code is gone. The other tests of a finish go from 8 to 9 with the same assertions. |
| `TestRoomThatARaiseMovesIsNotFilledTwice`, in format 9 | The same steps and judge. |
| `partings_test.go` at one gate and at all, `table.txt` | Stricter, and no cell moved by over 0.08. |

## Long windows and deaths

| Test | Verdict |
|---|---|
| `TestAnAbsenteeIsGivenUp` without "after ten minutes" | Right for format 9, where that was the bug. Format 8 still gives up then, and only its digest can hold it to that. |
| `TestASpentTenantIsToldSoWithin20Seconds…` | The same assertion, of a kill that is now seen. The promise is weaker for a death that nobody sees, which a new test and the known issues state. |
| `TestASilenceOfAnyLength…`, W19's two, the tests of raises in each format | Stricter. 940 stays for format 8, and format 9 wants 960. |
| Deaths from lifelines in the simulation, a third of kills unseen | Harder, and it uses the product's detector. |
| The judge, and the adversary of reopenings | Stricter: no excuse for format 6, and reopenings before a finish too. |
| Three tests and two planted rules of format 6, and the digests of formats 6 and 7 | Their lines are gone. Two other rules match new text of the same lines. |
| `TestANeighbourThatLeftDeposits…IsNotReportedDead` | Gone with the probe. Its successor checks the lifelines, but **nothing tests `tellOlderNeighbours`,** which serves gates of c367350c. |
| `TestAGateThatHasDepositedStays…`, `TestAHolderThatHangs…`, `grantingKeeper` | The same assertions. The second gives its gate a unit, since formats 8 and 9 withhold the rest. |
| `verify/refusals_test.go`, `unitsOfAGateThatStaysDead`, 12 seeds of agreement | Stricter. |

## Formats

| Test | Verdict |
|---|---|
| The format 7 halves of the store's tests, and the log's two tests of older formats | Their branches are gone. The other halves keep every assertion, and now run in format 9. |
| `TestNoWriteWaitsForRoomInALineOfRevocations` | Deleted whole, with the wait that it tested. |
| `TestKeepersAgreeOnPlansAndQuotaAcrossRestarts`, `TestAReopeningFromZeroThatIsTooNew…`, `TestDisksOfOldFormatsComeAcross` | The same assertions, one format on. |
| The tests that moved to `migrate` | As strict, but for format 3, whose rows are no longer compared one by one. It takes format 4's path, whose lists `lab/saved` compares. |
| `unreleased_test.go`, replaced by `lab/saved` | The same bounds, through real gates. **It had lost one case:** a restore on the next day leaves that day closed. `TestARestoreClosesAWindowThatBeganAfterItsBackup` has it again. |

## Attempts to break the changes

No simulated history passed the highest limit that its window had had.

| Attempt | Result |
|---|---|
| 200 new seeds of each test of weathers, squalls, raises and silent debtors that takes a first seed | All passed. |
| `safety/crossed_test.go`: limits made, deleted, staged and made shadows amid stops, cuts, stalls and late seals | Two bugs: [dropped places](../bugs/heir-dropped-places.md) and [a stop with no limits](../bugs/stop-with-no-limits.md). With both fixed, 3,000 seeds of each of three tests passed, and 700 with regions that die. |
| 1,500 histories of long windows: raises, plans, deletions and reopenings amid cuts, stops and dead regions, half of them across a finish | All passed. The test was not kept, since it found nothing that the others could not. |
| c367350c's messages and derivations beside today's | By reading only; no simulation has gates of both builds. What changes the ledger waits for format 9, and the new uses of messages are ones that c367350c takes or ignores. A limit that was deleted before the finish keeps no books after it either. |
| The early `limit_reached` of a recorded upgrade | [c367350c's own](../decisions/migration.md), in a limit that was put back. |
| Migration, by reading | [One way to overspend](../bugs/migrating-a-stale-keeper.md), which is open: migrate a keeper that went down while no gate ran, and missed a later run with no edit in it. `--follow` compares only versions. The steps now say which keeper to choose. |
