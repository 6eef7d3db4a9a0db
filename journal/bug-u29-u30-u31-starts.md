# U29, U30, U31: bills that did not wait for a gate, and were short

**U29 is fixed in format 8. U30 and U31 are fixed wherever keepers can have any sign,** and [the rest](#what-no-keeper-can-know) is open, with no fix possible.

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

The first fix has a price. If a keeper has entered only parts of earlier days since it started, its sample may be ignored, and then shows no loss until a gate has a later one.
It also leaves one case open, since a sample has only its day for a date: a second restore, from a backup of that same day, can need a second write-off.
`TestASampleThatWasWrittenOffHoldsUpNoBillAfterARestoreOfThatDaysBackup` is expected to fail. We did not have the write-off name the sampled sheet as lost, since a thief could then hide later versions of a live sheet.

## Cost

Format 8's rows have six more fields and another key, and the folder has one more file. A gate has at most 16 rows.
Claims and receipts have a sample, and a gate syncs one more small file whenever its parts are entered.
A keeper adds up to two small entries a second to the log, while gates start or their parts wait over 13 s, which is usual with very many tenants.
A write-off is needed if one of two gates under one name is killed unseen. It is also needed after a restore, if an old list names a gate that has since stopped for good.

## What no keeper can know

Each has a test in `archive/starts_test.go` that is expected to fail.

- **U30.** A gate is cut off before another starts under its name, or within the 4 s after that in which its asks may be late or not yet noted. Bills then lack the first one's last 15 s at most, and rise if it returns.
  Every node hears just what it would if the first one's machine had been lost and replaced. Bills must then come back by themselves, without those 15 s. No rule can do both.
  A mark in the `data` folder would not help, since a replacement may have no folder, and a second gate may have a copy.
- **U31.** After a restore, the only folder is an old copy that has every file that the backup names. No gate has yet come back with a sample, and none may ever.
  The backup and the folder are then just what they would be if the cluster had stopped when the copy was made. Its bills are whole, and must succeed.

Gates show samples only in format 8, and a sample counts only for the last restore.
