# O1, O3 and O4: a gate stayed with a keeper that did not serve it

**Fixed, except for one case of O4.** A gate judges a keeper's feed, snapshot, sessions and marks, each by its own progress.

**How it showed.** Beside healthy keepers, a gate was `stale` for as long as one link was too slow for the feed (O1), or never got a snapshot (O3). With one lane dead, it refused every session, or every call under a long limit (O4).

**The cause.** A keeper counted as healthy if it gave proofs and its feed was not wholly silent.

**The fix.**

- **The feed** (`gate/progress.go`) must bring what a proof has named within a second, or make good a fifth of what it lacks. Only time spent waiting for the keeper counts. Each feed is judged by its own place,
  so a keeper that is tried again is found out while the last feed still lingers.
- **A snapshot** may be silent for 4 s, and may not break off. That also covers a keeper whose disk hangs midway. A gate that is catching up does not go back to a keeper that has failed it.
- **Against flapping,** a keeper is shunned for 3 s, and twice as long at each repeat, up to 96 s. The time that a feed is given also doubles with each keeper that fails in a row, so a large update arrives even if every link is slow.
- **Sessions** go to the best keeper whose lane is up, and which saved its last batch within 2.5 s. One that failed is tried again with empty batches, so no caller pays for that. The feed does not move.
  A batch could also miss the signal for a new keeper's lane, and wait out its 5 s. The old lane now passes that signal on.
- **Marks** (`gate/homebroker.go`). A gate that has voted against two tenures of one keeper votes through another keeper, which nominates the gate. It makes way again after 10 s or more, once the lane can be dialled.

**Tests.** Those in `gate/progress_test.go`, `TestAKeeperThatSavesNoSessionsIsTriedAgainWithEmptyBatches`, `TestALaneWhoseTurnEndsLeavesTheSignalForTheNext` and `TestAKeeperThatIsAppointedAgainAndStaysSilentIsPassedOver`.

**The cost.** A gate may follow a distant keeper for up to 96 s after its own has recovered. No format changes.

**Still open.** If only a minority of a region's gates cannot reach the broker, their votes do not move it, and they answer `quota_unavailable` under long limits until the lane works.
Moving the broker for one gate would let a gate that is cut off take it from the rest. A fix would carry that gate's marks over its lane for quota. We had no time for that.
