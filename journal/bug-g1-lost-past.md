# G1: gates kept a past that the keepers had lost

**Fixed, from format 8.** The log is cut into chapters, and a gate checks every proof, snapshot and entry against the chapters that it has been through.
If its past is not the keepers', it starts afresh.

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

**What stays.** The lost changes are lost, and their versions are used again. So is what the lost entries said was drawn from a reserve, which can be dealt a second time in the windows that were open.
A client's token from the lost past gets `version_ahead` until the new log makes a version as high, and is then honoured though its change is gone.
Both are **open**, and `TestAVersionThatARollbackLostIsKnownToBeLost` and `TestAReserveIsNotDealtAgainAfterARollback` are expected to fail.
After a rollback no keeper knows that anything was lost, so they have no cure there. A vouch could begin a new history, as a restore does. We did not build that, and it would forfeit every open window even when nothing was lost.

**A second reader** tried, on real processes, two rollbacks to one snapshot with gates paused, killed and stopped in each lost past, and a vouch for survivors that had been cut off, with a standby left in the lost past.
No gate allowed a revoked key or kept a lost one. Nor did any start afresh when all keepers restarted, or when the leader was wiped. `tollgate status` still calls such a standby `current`, though its lag and the age of its proof grow.
