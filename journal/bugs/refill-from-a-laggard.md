# A disk that was refilled from a laggard hid the loss of most disks

**Fixed,** in every format, once the keepers run this release.

**Found by** reading, when [the rule for empty disks](../decisions/restart.md) was made.

**How it showed.** Three voters saved a revocation. One lost its disk, and copied one of the two that lagged. Then the other two lost theirs. Three disks seemed whole, so the cluster went on without the revocation, and said nothing.

**Cause.** A disk counted as lost only while it was empty.

**Fix** (`replica/refill.go`). It now counts as lost until it holds an entry that began an incarnation since. The mark is written with Raft's hard state, so it outlasts restarts, and reports carry it.
While most disks count as lost, a refilled keeper helps to elect nobody, and the cluster waits for a vouch on a disk that remains. A state with no log counts as lost too.

**Tests.** `TestADiskThatWasRefilledFromALaggardStillCountsAsLost` failed first. `TestAPowerCutAtAnyMomentOfAFoundingNeedsNoVouch` guards a new cluster, whose disks all begin empty.

**Cost.** Three disks that are lost one after another, with none caught up in between, now need a vouch, which closes the open windows. An older release drops the mark.
