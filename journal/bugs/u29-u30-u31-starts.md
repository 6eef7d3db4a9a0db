# U29, U30, U31: bills that did not wait for a gate, and were short

**U29 is fixed in format 8. U30 and U31's needless write-off are [fixed in format 9](bills-after-a-gate-ends.md).** What stays open is U31's restore with an old folder and no witness, [below](#what-no-keeper-can-know). The rest of this page describes format 8.

**Found by** someone who was not recorded. All three were first written down with the fixes to [U26, U27 and U28](u26-usage-left-open.md).

**Cause.** The store had one row for each gate's name. So any claim under that name answered for every process that had had it, and a restore forgot the rows since the backup.

## U29. A gate that was lost with its disk and its keeper

It lost up to 45 s, and its successor's claim ended the wait. Keepers noted an owed part only at a turn, and only once the part itself was 15 s old.

**Fix.** Each start of a gate has a row. A gate's asks name a part once its oldest call is 13 s old, and each of the three keepers that it asks tells the log within half a second, outside its turns.
A later start ends the wait for an earlier one only once those parts are entered, from the folder or by any keeper. So a gate with no folder needs a write-off only if such a part is really lost.
We did not compare leases with claims, as we had planned. An idle gate's claims can be 16 s apart in the log, so that would have refused bills that lack nothing.

**Tests.** `TestABillWaitsForAGateThatIsLostWithItsDiskAndItsKeeper`, `TestAnOwedPartIsNotedHoweverLongTheLogTakesNothing`, `TestAPartThatAnAskNamedIsAwaitedFromAGateThatHasBeenReplaced` and `TestStartsThatFollowEachOtherNeedNoWriteOffAndFewRows`.
`TestAGateSaysHowOldItsPartsAre` now expects a part to be named sooner.

## U30. Two gates under one name

**Fix.** If each of two starts has claimed since the other began, they have run side by side, and no other start answers for either. One that keepers still hear is not replaced either.
A row's beginning is never dated too early, nor a claim too late, so late news cannot make a restart look like that.

**Tests.** `TestABillWaitsForEachOfTwoGatesUnderOneName`, `TestAGateThatIsStillHeardHasNotBeenReplaced` and `TestAGateThatOnceSharedItsNameCanBeReplaced`.

## U31. A gate that began after the backup

We had said that no fix was possible, which was wrong: the folder of usage outlasts the state.

**Fix.** Each keeper lists there the gates that bills wait for. If it finds a list from a past that the log has lost, those gates get rows again (`archive/roster.go`).
A restore with no folder was worse, since the bills for the days after the backup succeeded with nothing in them. If a file that the backup names is missing, those now wait for a folder or a write-off.

**Tests.** `TestABillWaitsForASilentGateThatBeganAfterTheBackup`, `TestABillWaitsForAGateThatARollbackHasForgotten`, `TestAListOfGatesThatIsOnlyOldHoldsUpNoBill` and `TestABillForTheTimeSinceABackupIsRefusedIfTheFolderIsLost`.

## What a second reader found

Both proofs below had a hole, and there were three smaller faults. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| U30: only claims showed an overlap. A gate that asked for proofs beside another, and was cut off before it claimed, was taken to be replaced, even by an older start. | An ask counts too, less 3 s for one that is read late. | `TestABillWaitsForAGateThatWasHeardBesideAnotherAndMadeNoClaim` |
| U31: the proof forgot the gates, which know that the cluster went on. So a nightly backup with a nightly copy of the folder gave bills without the last day. | A gate keeps a sample, which is the name of a sheet from when its parts were last entered. If the restored store lacks that, bills since the backup wait for a later folder or a write-off (`archive/samples.go`). | `TestABillWaitsIfAGateShowsThatTheFolderIsAnOldCopy`, `TestAGateShowsItsSampleAfterARestart` |
| The list of gates was not written again when a part became owed, so a restore forgot that part. | It is. | `TestAListOfGatesHasTheirOwedParts` |
| Sixteen crashes after a start that owed a part needed a write-off, though the part then came. | Rows that owe nothing are folded first. | `TestACrashLoopAfterAnOwedPartNeedsNoWriteOff` |
| A keeper that was cut off just after an ask for an owed part brought back the row of a gate that had since stopped. | It lets go of an old ask whose part is entered. | `TestAKeeperThatWasAwayDoesNotBringBackAGateThatHasStopped` |

A sample names a sheet and not a part, since the gate's later parts would hide the gap in its stream. Made-up samples take 16 rows at most (`TestMadeUpSamplesTakeFewRows`).
The store also rewrote all of a gate's rows for each piece of news, so a command full of made-up starts took 35 to 250 ms on a busy machine. It does that once for each name now, which took 8 to 16 ms. No test holds that.

## What a third reader found

By reading, the asks that show an overlap held against restarts, rolling deploys and restores. Samples held against a restore with the right folder, a keeper that is behind, and expiry. No sheets are ever merged.
There were two faults. Each test failed before its fix, and nobody else has read the fixes. Neither changes a format.

| Fault | Fix | Test |
|---|---|---|
| A gate with no calls, or an old folder, kept a sample that had been written off. Every later restore then needed a write-off, though it lost nothing. | A sample is ignored if its day ended over an hour before the backup. So a sheet of late parts is a sample only if its keeper has no other. | `TestASampleThatWasWrittenOffHoldsUpNoBillAfterALaterRestore`, `TestALateSheetDoesNotReplaceASample` |
| A backup from before format 8 has no keeper's row to date it, so samples were ignored after its restore. | It is taken to be older than every bill. Samples then count once the format is raised. | `TestABillWaitsForASampleAfterARestoreOfABackupWithNoRows` |

## What a fourth reader found

Samples counted only for the last restore, and a sample that had been written off could count again. Each test failed before its fix. No fix changes a message or a file, or how the store applies a command.

| Fault | Fix | Test |
|---|---|---|
| A second restore hid the loss of the first, and samples did not count after a rollback of disks. | Samples count from the earliest restore, or restart of most voters, since the last write-off. | `TestASampleShowsALossOfARestoreOrARollbackBeforeTheLast`, `TestABillWaitsIfAGateShowsThatARollbackHasLostCounts` |
| A write-off of the last restore's gap hid an earlier loss. | It ends samples only if it reaches back that far. | `TestAWriteOffOfOneRestoreDoesNotHideTheLossOfAnEarlierOne` |
| A gate that was behind at the backup lost counts from before it, and those bills did not wait. | The backup is dated by the gate that was furthest behind, and a gate with late parts gets their sheet as its sample. | `TestASampleHoldsUpTheBillsForWhichItsGateWasBehindAtTheBackup`, `TestALateSheetIsTheSampleOfTheGateWhosePartsItHas` |
| With 16 rows of samples, a gate gave up a lost sample that had no row. | It keeps that until there is room. | `TestAGateKeepsALostSampleForWhichTheStoreHasNoRoomYet` |
| A second restore, from the day of a loss that was written off, needed another write-off. | One row lists the last 128 samples that a write-off covered, also those shown after it. | `TestASampleThatWasWrittenOffHoldsUpNoBillAfterARestoreOfThatDaysBackup`, `TestOnlyTheSamplesThatWereWrittenOffAreIgnoredAfterTheNextRestoreOrRestart` |
| In a draft of that list, a thief could enter the next versions of a live sheet, and so hide their loss. | An entry has the sheet's checksum too. | `TestAThiefCannotHaveASampleWrittenOffBeforeItIsMade` |
| In a draft of the first fix, a restart while the log's time was ahead hid every sample until that time. | Such a date is taken to be older than every bill. | `TestARestartThatWasDatedInTheFutureHidesNoSample` |

A made-up sample can now hold up past bills after any restart of most voters, until a write-off. A thief could already do that in any cluster, with a claim that it dates long ago.

A fifth reader found no fault in these fixes. Five regions went through power cuts, a restore with a keeper's own folder, and an upgrade from format 7 with a power cut in its middle, and their bills came back whole with no write-off.
A restore with an old folder needed one write-off, which outlasted the next power cut. The new row is an ordinary one in a command, which no keeper proposes before format 8.

## Cost

Format 8's rows have six more fields and another key, and the folder has one more file. A gate has at most 16 rows.
Claims and receipts have a sample, and a gate syncs one more small file whenever its parts are entered.
A keeper adds up to two small entries a second to the log, while gates start or their parts wait over 13 s, which is usual with very many tenants.
A write-off is needed if one of two gates under one name is killed unseen. It is also needed after a restore, if an old list names a gate that has since stopped for good.
A lost sample does not say when its loss began. So it holds up every bill since the first restore or restart of most voters that no write-off has covered, which may be months.

## What no keeper can know

Each has a test in `archive/starts_test.go` that is expected to fail.

- **U30.** A gate is cut off before another starts under its name, or within the 4 s after that in which its asks may be late or not yet noted. Bills then lack the first one's last 15 s at most, and rise if it returns.
  Every node hears just what it would if the first one's machine had been lost and replaced. Bills must then come back by themselves, without those 15 s. No rule can do both.
  A mark in the `data` folder would not help, since a replacement may have no folder, and a second gate may have a copy.
- **U31.** After a restore, the only folder is an old copy that has every file that the backup names. No gate has yet come back with a sample, and none may ever.
  The backup and the folder are then just what they would be if the cluster had stopped when the copy was made. Its bills are whole, and must succeed.

## What is left besides

Each has a test in `archive/samples_test.go` that is expected to fail.

- **Before format 8, gates show no samples,** so such a bill is short until the format is raised. The log can then hold neither a sample nor a write-off, since the older release could not apply them.
  We built a fix in which gates show their samples to every keeper, and each refuses bills from memory. Its test passed, but with a made-up sample, which a keeper cannot tell from a real one.
  So a stolen key could have stopped every bill of a restored cluster, with no write-off to be had. And a keeper that restarts would forget the loss, and give the short bill again. We took that fix out.
- **A needless write-off.** A gate is off from before a write-off until after the next restore or restart of most voters, and its sample is from the day of that one's backup. Bills then wait for a second write-off, which loses nothing.
  A sample has only its day for a date, so it looks just like one that the second event lost. A finer date would change the protocol with no data at stake. The same follows if over 128 samples were written off.

**The test of what is open.** `TestABillWaitsForASilentGateThatBeganAfterEveryCopyOfTheFolder`, in `internal/keeper/archive`, is expected to fail.
