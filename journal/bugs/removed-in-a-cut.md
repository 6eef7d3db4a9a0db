# A keeper that was removed while it was cut off ran on alone

**Fixed,** in every format, once it and most voters run this release.

**Found by** reading, when [regions were made able to come and go](../decisions/regions.md).

**How it showed.** After the cut had healed, the keeper went on waiting for a majority. It gave no proofs, and nothing said why.

**Cause.** A keeper learnt of its removal only from the log, and nobody dials or answers one that is no member.

**Fix** (`replica/removed.go`). A current keeper answers a stranger's report, on the stranger's own lane, with the index at which that is no member. The keeper stops once most of its voters have said so, of an entry that it lacks.
One voter's word would not do, since that voter may be stranded with a past that the others have lost.

**Test.** `TestAKeeperThatWasRemovedInACutStopsOnceMostVotersSaySo`, in internal/replog/replica. On real processes, such a standby stopped and said that it was removed.

**Cost.** A keeper that is started after its removal still waits, since it may be about to be added.
