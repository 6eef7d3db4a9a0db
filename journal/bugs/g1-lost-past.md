# G1: gates kept a past that the keepers had lost

**Fixed, from format 8.** The log is cut into chapters, and a gate checks every proof, snapshot and entry against the chapters that it has been through.
If its past is not the keepers', it starts afresh.

**Found by** the outside readers of bea300c.

**How it showed.** After a `vouch` for a disk that was behind, or a rollback of the keepers' disks, the log went on from an earlier index in the same history.
Running gates skipped the new entries up to their own index, and held leases all the same. They allowed a key whose revocation `--wait` had called enforced, and took one tenant's key for another's.

**The cause.** A gate and a keeper compared only a history and an index.

**The fix.**

- A chapter begins whenever a keeper starts or the leader changes (`lease.Past`). Its id is a hash that includes the new incarnation's random nonce. Keepers that have lost entries
  must start again before they give a proof, so the proof names a chapter that the lost past lacks. The state lists the last 1,024, so the check does not depend on the tail, or on any clock.
- A proof gives a lease only to a gate that has reached its chapter. A keeper sends a snapshot to a gate whose chapter and index its own past does not have.
- The gate learns of the loss from the proof if the keepers' log is no longer than its own, and otherwise from that snapshot (`gate/past.go`). `gate.Run` then deletes the copy and
  replaces the whole gate with a new incarnation. Rosters, marks and numbers of accounts all came of the lost past, and a crash is a way of forgetting them that quota already survives.
- `Enforce` counts a gate's version only if the keepers' past has it in the gate's chapter.
- A keeper can keep the lost past too, as a standby does that was out of touch meanwhile. We saw one give proofs and snapshots of it. It now counts no answer from a voter whose
  incarnation its own log should have and lacks (`replica/stranded.go`), and logs that its data folder must be emptied. This part needs no format.

Comparing the log's time at an index was not enough. A gate that is behind the tail could not be checked, and the log's time stands still for the first entries after a rollback.

The first version of this fix took a chapter to follow its own first entry, if that entry made a version. Gates then started afresh at ordinary elections, which `leader.yaml` showed.
It also kept a waiting proof in the message that its lane reads the next one into. The race detector showed that in every test that restarts a gate, and the gate now keeps a copy.

**Tests.** `TestAKeeperWithEntriesThatTheOthersHaveLostGivesNoProof`, `TestAChapterFollowsTheLastEntryThatWasFed`, `TestGatesDropAPastThatTheKeepersHaveLost`, `TestAKeeperWhoseDiskWasRolledBackKnowsAGateOfTheLostPast`, and those in `gate/past_test.go`.

**The cost.** Format 8 has a new row of up to 20 KB, which is also in each snapshot, and proofs and asks grow by 10 bytes. Until `upgrade finish` there are no chapters, and gates must still be stopped before a vouch.
A gate that starts afresh answers `stale` for some seconds, closes its listeners for a moment, and forfeits its units as in a crash. So does one that has missed 1,024 chapters.

## Lost versions, and what they drew

At first the lost versions were used again, so a token from them was honoured once the new log was as long. What they had drawn from a reserve could be dealt again too.

**Versions: fixed, from format 8** (`replica/skip.go`). Entries are lost only when most voters restart, and a leader knows when it has been elected by such a recovery. Its first entry makes versions skip to a number that goes by the time,
as a restore does. The chapter that it begins names the skipped range, and gates answer `version_lost` to a token in it. This needs no knowledge of a loss, since after an ordinary power cut nobody holds such a token.

**Units: fixed if most disks are known to be lost.** When a vouch lets empty voters copy a minority of disks, the same entry begins a new era, which closes every open window as a restore does.
The survivors cannot show that they have every entry: voters that died at once look just like voters that were cut off from them, went on, and died later. A vouch that only excuses absent voters closes nothing.

**Units: fixed after a rollback, if any node outlives it** (`replica/witness.go`). A gate, the copy on a gate's disk, or a keeper that is at a version which a recovery skipped is a witness that entries were lost.
The log then closes every open window. A keeper gives such a gate no proof and no snapshot until that is saved, since either makes the gate drop its evidence.
One closing covers all that was lost before it, so a second witness undoes no `limit reopen`, and a stolen gate key can close the windows once for each recovery. It could already report each of them spent.
No operator has asked for this closing, so long limits that are made after it are opened as by `limit reopen --all`, with a grant that is shown. Otherwise a thief could close the month of every tenant to come.

**Units: what no fix can reach.** `TestAReserveIsNotDealtAgainAfterARollback` is expected to fail. Take one cluster that is stopped for an hour, and another that runs for that hour, and then has every node's disk rolled back. Gates with no disk need only restart.
Every node then holds and hears the same in both. In the first, the reserve must be dealt, since stopped keepers may cost a long window nothing. In the second it must not be. So no rule can be right in both.
A later reader checked this. The test uses a window of just under an hour, for which it is a choice: to close short windows at every recovery would keep their bound, and refuse limited tenants for up to an hour after every power cut.
We promise that service is back in seconds, so we do not.
The same holds for as long as the only witnesses are down or cut off. Clients hold lost versions too, but anybody can make up such a token, so it cannot be let close a window.

**Versions: fixed for an old disk's uncommitted entries too.** An old disk may end in entries that its leader could not commit, and that the lost past replaced. The recovery commits them before its skip, so their versions had two meanings.
They can be neither called lost nor numbered anew, since a retry is answered with such a version, and a keeper that is not heard may have applied them. So the entries that replaced them have other versions from the start:
every term skips 131,072, which is as many proposals as can wait for one leader. Those gaps are not called lost until a recovery follows, which lists the last 16.
That covers the reverse case, in which the old disk has a new leader's uncommitted entries and the lost past went on with its predecessor's.

**What a second reader found.** `Enforce` called a lost version enforced, since the log had passed it, and `why` explained its calls by another policy. Both now answer `failed_precondition`, and `Enforce` does so after a restore too
(`TestAVersionThatARollbackLostIsNeitherEnforcedNorExplained`). A skipped range was forgotten with its chapter, and is now kept for good, in about 20 bytes (`TestSkippedVersionsAreRememberedLongerThanTheirChapter`).
And `vouch` did not say that it [closes the open windows](c14-vouch-closes-windows.md).

**A third reader** found that `key revoke --wait` took that answer for silence, waited 2 s, and said "enforced everywhere". It now fails with exit code 2 (`TestARevocationThatTheKeepersHaveLostIsNotCalledEnforced`).
`undo` finds no edit at a lost version, which is right.

**Tests.** `skip_test.go` and `witness_test.go` in `replica`, `TestAReserveIsNotDealtAgainAfterARollbackThatAGateOutlives`, `TestAGateThatOutlivesAPowerCutClosesNoWindow`, `TestARecoveryCallsLostWhatTheElectionsBeforeItSkipped`, `TestAVersionThatARollbackLostIsKnownToBeLost`, `TestAReserveIsNotDealtAgainAfterAVouchForADiskThatIsBehind`, `TestARunningGateRefusesTheVersionsThatARecoverySkipped` and `TestACopyKeepsTheVersionsThatARecoverySkipped`.

**The cost.** Versions jump at each election, and after the first restart of most voters they have 16 digits. Each such restart is remembered for good, in up to 17 ranges of about 20 bytes. A rollback that is found out closes the open windows, though its lost changes may have dealt nothing. After a vouch for a minority of disks, limited tenants get 429 until their windows end or an operator reopens them, even if nothing was lost ([C14](c14-vouch-closes-windows.md)).
Format 8 has new fields in the position, in a leader's first entry and in a chapter, and reports and asks have some that older keepers ignore.

## Losses that went unnoticed

**Fixed.** A later reader found four. Each test failed before its fix, and no format changes.

- **A second vouch for one disk could close nothing.** If the survivor was cut off in the moment of the first vouch's recovery, its log ended in that recovery's closing, and the second asked for the same count of losses.
  So what the others had dealt in between could be dealt again. The count now skips past the term of the best log that is heard, so `Position.losses` only rises, and is no longer exact (`TestASecondVouchForOneDiskClosesTheWindowsAgain`).
- **A gate that waited for its feed through a recovery was no witness.** Its keeper judged it only as it connected, and then sent the snapshot that ends its evidence. It now judges it again first (`TestAGateThatWaitedForItsFeedThroughARecoveryIsAWitness`).
- **Nor was a gate whose feed ended in an election's gap,** though the recovery called that gap lost (`TestAFeedThatEndsInTheGapBeforeARecoveryHasALostPast`).
- **A call that the recovery's entry overtook was allowed with a lost token.** It had taken the list of lost versions before that entry, and read the policy after it. It needed a lease that outlasted the recovery.
  Such a call is now judged again, which costs each call with a token one atomic load (`TestACallThatARecoveryOvertakesIsRefusedItsLostVersion`).

That reader saw two more limits by reading, and tried nothing for them. A leader goes by the format of its state, so disks that are rolled back to before they had applied `upgrade finish` skip no versions, as in format 7, even if the raise is in their logs.
And neither does a restored folder that is put back as it was before its first start, within a minute of the restore.
Both have since gone. Every format that still runs skips at each recovery, and a restored history's first leader always skips (`TestARestoredFolderThatIsPutBackAtOnceUsesNoVersionAgain`).

**A second reader** saw each of the four tests fail without its fix. That reader repeated the second vouch with five voters and one or two survivors, cut off at 16 moments of the first. The windows closed every time, where
two moments had failed before, and a later power cut never closed them again. By reading, nothing adds to the count of losses, no honest feed can end in a gap, and a call is judged again only before it is charged.

## A stranded keeper called itself current

**Fixed.** A keeper that had kept the lost past gave no proofs, but `status` called it `current`, and it could be promoted. One that returned when the others' log was longer than its own never found out.
It now also compares the leader's appends with what it has committed. Once it knows, it counts as waiting, says what to do, and gives nobody its entries.
Its answer to an append could also tell the leader of an index beyond the leader's log, and a heartbeat then made it panic after its disk had been emptied. A leader now ignores such an answer.
`TestAStandbyWithEntriesThatTheOthersHaveLostIsNotCurrent` shows all three. No format changes.

One that restarted while the others' log was longer still never found out, and said for ever that it waited for the log's tail. It answers no append, so the leader's never reached back to its entries.
It now compares what it fetches with what it has committed, and believes a majority of voters that differ from it. The same test shows that.

## Other checks

**A second reader** tried, on real processes, two rollbacks to one snapshot with gates paused, killed and stopped in each lost past, and a vouch for survivors that had been cut off, with a standby left in the lost past.
No gate allowed a revoked key or kept a lost one. Nor did any start afresh when all keepers restarted, or when the leader was wiped.

**Another** attacked the skip on real processes, under load: eight restarts of most or all voters, some in the midst of a recovery; power cuts while mixed with format 7's release, after going back to it, and during `upgrade finish`; and two restores of a backup taken after two skips.
No acknowledged token or session was refused as lost, and no revocation was late. Nothing tested the translation to versions in `Needed` and `Seal`, and `TestProofsAndSealsGoByVersionsAfterEachRecovery` now does.
No keeper called itself stranded in those runs' `status`, nor in 500 fresh seeds of the simulation.

**Another** tried to make a false witness, and to have an honest token refused after elections. Real processes went from format 7's release to this one, back, and forward again, with elections and power cuts before and after `upgrade finish`.
Then came kills during a recovery, two disks rolled back or emptied, a leader that slept through a recovery, and nodes that returned after all of that. No witness spoke, and no token or session was refused.
The simulation now fails if a witness is ever heeded, or if two keepers give an entry different versions, and 2,500 fresh seeds passed. We found no code that takes versions to be dense.
A keeper that is merely behind a recovery is no witness, but the test of that passed without the rule. `TestAKeeperThatIsOnlyBehindARecoveryIsNoWitness` fails without it.
A gate is no false witness only because all keepers feed the same entries, which `TestKeepersAgreeOnPlansAndQuotaAcrossRestarts` checks.
