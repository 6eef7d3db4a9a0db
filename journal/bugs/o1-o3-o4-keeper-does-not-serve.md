# O1, O3 and O4: a gate stayed with a keeper that did not serve it

**Fixed.** A gate judges a keeper's feed, snapshot, sessions and marks, each by its own progress.

**Found by** the outside readers of bea300c.

**How it showed.** Beside healthy keepers, a gate was `stale` for as long as one link was too slow for the feed (O1), or never got a snapshot (O3). With one lane dead, it refused every session, or every call under a long limit (O4).

**The cause.** A keeper counted as healthy if it gave proofs and its feed was not wholly silent.

**The fix.**

- **The feed** (`gate/progress.go`) must bring what a proof has named within a second, or make good a fifth of what it lacks. Only time spent waiting for the keeper counts. Each feed is judged by its own place,
  so a keeper that is tried again is found out while the last feed still lingers.
- **A snapshot** may be silent for 4 s, and may not break off. That also covers a keeper whose disk hangs midway. A gate that is catching up does not go back to a keeper that has failed it.
- **Against flapping,** a keeper is shunned for 3 s, and twice as long at each repeat, up to 96 s. The time that a feed is given also doubles with each keeper that fails in a row, so a large update arrives even if every link is slow.
  A keeper that is only behind the others is [never shunned for longer](k10-cold-start.md).
- **Sessions** go to the best keeper whose lane is up, and which saved its last batch within 2.5 s. One that failed is tried again with empty batches, so no caller pays for that. The feed does not move.
  A batch could also miss the signal for a new keeper's lane, and wait out its 5 s. The old lane now passes that signal on.
- **Marks** go by the lane for quota while their own is down (`wire/brokerlink`). That serves one gate among many, whose vote would move no broker.
  If that fails too, or the keeper is of an older release, `gate/homebroker.go` takes over. A gate that has voted against two tenures of one keeper votes through another keeper, which nominates the gate. It makes way again after 10 s or more, once the lane can be dialled.

**Tests.** Those in `gate/progress_test.go`, `TestAKeeperThatSavesNoSessionsIsTriedAgainWithEmptyBatches`, `TestAGateWithNoLaneForMarksStillSpendsALongLimit`, `TestALaneWhoseTurnEndsLeavesTheSignalForTheNext` and `TestAKeeperThatIsAppointedAgainAndStaysSilentIsPassedOver`.

**The cost.** A gate may follow a distant keeper for up to 96 s after its own has recovered. No format changes.

**What stays.** A gate that has no lane at all to its region's broker, while most of its neighbours have, answers `quota_unavailable` under long limits. That is a cut inside the region, and the runbook has it.

**A second reader** found that the longer shun could itself keep a gate with a keeper that did not serve it. After a spell in which every feed was slow, all keepers were shunned for up to 96 s.
If the chosen one then fell silent, the gate stayed with it, though the others were well. When no keeper is healthy, the gate now takes one that is only shunned (`TestAKeeperThatIsShunnedIsBetterThanOneThatIsSilent`).
