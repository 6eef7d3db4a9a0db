# U26, U27, U28: what was left of usage

**Fixed in format 8,** with more faults of the same kinds. U29 to U31 have [a page of their own](u29-u30-u31-starts.md), which replaces what this one says of a gate's row and its starts.

**Found by** someone who was not recorded. A second reader and [the sixth audit](../audits/audit-6.md) found the fault in the fix to U27 (C15).

## U26. After a restore, a keeper was ready without history that only an unreachable keeper had

**Cause.** It waited only for keepers of the present history, so that a dead region could not keep a restored cluster unready.

**Fix.** A keeper that lacks a named file is not ready while any keeper is absent, until that returns or is written off. In format 7 it waits if every folder in reach began empty.
A backup does not name later files, so a restored keeper is also not `current`, and cannot be promoted, while a keeper from before the restore is absent. That alone does not fail `/readyz`, since it is so after every restore with a dead region, even with no usage at all.
Nothing but an operator waits for either signal: the keeper votes, gives leases and takes revocations, and the chart's services route to unready keepers.

**Tests.** `TestARestoredKeeperIsNotReadyWhileOnlyAnAbsentOneHasTheHistory` and `TestARestoredKeeperIsNotCurrentWhileAnAbsentOneMayHaveLaterUsage`.
An earlier test, of a file that only a dead region has, asked for the bug, in the same setting as the first. The first now has its two checks: the bill is refused, and the keeper becomes ready, though only after a write-off.

**Cost.** A restore with a dead region needs `tollgate usage --write-off` before its keepers are `current`. Its bills needed that already.

A second reader went through restores with absent, removed and written-off keepers, by reading, and found nothing. The branch for format 7 has `TestBeforeFormat8NoKeeperHasTheHistoryWhileEveryFolderInReachBeganEmpty`.

## U27. A folder that returned after a restore counted gates' last parts twice

**Cause.** The restored log had forgotten that those parts were entered, so it entered them again, and a part cannot be taken out of a sum. A vouch or a rollback did the same.

**Fix.** A keeper adds a part to a sum only if it has been in touch ever since the gate made it, so at most one past does that. Any other part goes in an itemized sheet, and a bill counts it once, and only if no sum has it (`archive/items.go`).
Sheets now list their parts as runs. A stamp of the history would not have done, since a vouch and a rollback keep theirs. A break in touch is 3 s without a proof, or any recovery that the keeper has applied. So the rule assumes only that no past is lost and back in service while one command is on its way.

**A second reader found that this fix lost counts,** and so did the recorder (C15). A sum's run of parts could span an item, which bills then left out for good, with no warning. An outage of 3 s was enough, if a part from before it and one from after it came in one turn.
Runs were also joined once a stream had 16 of them, so a bill could fall. A run now has only consecutive parts, and none are joined. Each keeper lets one certificate add 100,000 runs a day beyond those 16, which bounds a thief.
The tests are `TestNoSumHidesAPartThatWasItemizedBetweenItsOwn` and `TestTheRunsThatOneCertificateAddsToSheetsAreBounded`.
A third reader mixed sums, items and gaps at random over two hours' sheets, with refused commands, unknown outcomes and a second past, and found nothing (`TestSumsAndItemsInAnyOrderCountEachPartOnce`).

**Tests.** `TestAFolderThatIsPutBackLateCountsNoPartTwice`, `TestAPartCountsOnceWhicheverPastsEnteredIt` and `TestOnlyAPartFromBeforeABreakInTouchMakesFilesOfItsOwn`.

**Cost.** Parts that were waiting through a cut, an outage or a gate's crash make two more files at each turn, and are charged to their certificate as late reports. Parts have two more fields.

## U28. A live gate was taken to have crashed

**Cause.** A hang-up and two minutes of silence were taken for a crash, and so was silence after a restore. A firewall or a proxy shows a keeper just the same.

**Fix.** No keeper infers a crash from silence or a reset. Bills wait until the gate reports under its name, or is written off. A row from a backup holds up every later period, since its gate may have run for days after it.
So a clean stop must always be recorded: a gate that stops before it has heard the format now makes a last claim too, and one that came before format 8 gets no row for that.

**Tests.** `TestABillWaitsForASilentGateUntilItReturnsOrIsWrittenOff` and `TestAGateThatStopsAtOnceStillOffersALastClaim`. The first replaces the expected failure, and also a test that asked for the opposite of the same events.
The store's test, now `TestOnlyAGateThatHasStoppedIsForgotten`, likewise expects a crashed gate to stay.

**A second reader found that too dear,** since every `kill -9` of a gate with a random name then needed an operator. A gate now holds a lifeline to the keepers of its region, which ends with a FIN only if its process dies (`link/lifeline.go`).
If the log then has all but its last 15 s, the keeper records that as its last claim. We did not dial the gate instead, since a firewall refuses a dial just as an empty port does, and a dead pod's address answers nothing.
The tests are those in `lifeline_test.go`, `TestAGateHoldsALifelineAndDoesNotSeemToDieWhenItStops` and `TestBillsStopWaitingForADeadGateOnlyIfItHadLittleLeft`.
A third reader found no other way to end a lifeline with a FIN, by reading. But a dead gate's last asks or claim, read late by a keeper that was paused, made bills wait for it again. They no longer do (`TestLateNewsOfADeadGateHoldsUpNoBill`).

**A third reader found one way for such a bill to be short, which is fixed.** A death was dated by the log's time, which stands still for up to 30 s while most voters' disks stall and gates go on deciding.
The keeper now adds how far the log is behind its own clock. `TestBillsWaitForAGateThatDiesLongAfterTheLogHasStalled` failed before.
By reading, no path closes a live gate's lifeline with a FIN, and a keeper that is paused or out of touch can only date a death too late, so that bills wait.

**Cost.** Format 8 has one more lane, with four pings a second. If nothing starts a gate again under its name, bills still need a write-off when no keeper saw it die with little left.
That is so if its machine is lost, if its keeper dies with it, if it reaches its keeper through a proxy or NAT, if it was paused or the log was stopped, or if it had started again only a moment before.

## Clean stops that held up bills for good

A second reader found these. Each needed a write-off, or in the last case left a bill short.

| Fault | Fix | Test |
|---|---|---|
| A gate that stopped in a cut spent the 4 s of its last round on the round before, dialling other regions. So its own keeper got neither its last claim nor its last counts. | A stop ends that dialling. | `TestAGateThatStopsInACutLeavesItsLastClaimWithItsOwnKeeper` |
| A keeper dropped a last claim that it had not entered within two minutes, as in a cut. | It keeps one for as long as it has its parts. | `TestACleanStopIsRecordedHoweverLongItsKeeperCannotEnterIt` |
| A keeper that is out of touch dates a claim too early. The log ignored such a last claim, or took an earlier claim for a restart. | The row names the start that has stopped, in a new field, and no news of that start changes it. | `TestACleanStopIsRecordedByAKeeperWhoseTimeIsBehind` |
| Another keeper's copy of a last claim, entered late, answered for the gate's next start. | The same. | `TestASecondCopyOfALastClaimDoesNotAnswerForTheNextStart` |

## A copy of a live gate's folder lost counts if its backlog was full

**Cause.** The sums that add up then were rewritten under the same numbers, so the copy's older version was entered in place of the gate's.

**Fix.** Each such sum is a cumulative stream, numbered by its calls. The log takes a later one after an earlier, and a bill counts the largest. Rows now fill one sum after another, so the test of a full backlog expects three parts where two tenants' hashes made four.

**Tests.** `TestACopyOfTheFolderTakesNothingFromAGateWhoseBacklogIsFull` and `TestTheLatestOfACumulativeStreamCounts`.

## A gate that lost a long backlog left its bills silently short

**Cause.** A gate that came back with an empty, old, full or damaged disk, or that had dropped counts for want of room, claimed to have nothing left. That answered for all the time in which it had not reported.

**Fix.** A gate's asks for proofs name its latest unentered part of over 15 s ago, and keepers note that in its row every 20 s. If a later claim comes and the part is not entered, the time is kept in the region's shared row, which only a write-off ends.
We first had the gate say whether it had found its disk, but it cannot tell that a disk is old.

**Tests.** `TestABillWaitsForAWriteOffIfAGateHasLostItsBacklog` and `TestAGateSaysHowOldItsPartsAre`.

## Bills did not wait for a gate that had only just started

**Cause.** A gate that started again within 5 s of a clean stop, and was cut off before its first claim, was taken for the one that had stopped. And a new gate has no row until a keeper's next turn, so the bill for a period that had just ended could lack it.

**Fix.** A gate's first ask and its claims name its start. For a minute after a period ends, its bill waits until every keeper has taken a turn since.

**Tests.** `TestABillWaitsForAGateThatStartsAgainAtOnce` and `TestTheBillForAnHourWaitsForAGateThatCameInItsLastSecond`.

**Cost.** That bill can come about 20 s later, or a minute while a keeper is down. Asks, claims and rows have a new field.

## The checkers

The audit read bills only once the faults were over. It now reads one every second, and holds each that succeeds to every call of over a minute before, and to every earlier bill. It also checks that hours add up to days, and days to months.
Its scenario `unsynced` upgrades a real earlier build under traffic, raises the format, kills every node 11 s later, and undoes the writes of usage that would not have been synced. It needs `-earlier`, so CI does not run it.
It failed at first, since it held gates that still ran the earlier build to a promise about `limit_reached` which that build did not keep. That one check now leaves out the answers that came before a gate's first start after its upgrade.

The lab's verifier likewise holds a bill from every 5 s of a run to the calls and the bills before it.

A second reader checked `addDeaths` by reading. A keeper whose clock is ahead only makes bills wait. One whose clock is behind while the log stalls takes the death for that much earlier.
