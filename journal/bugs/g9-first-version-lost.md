# G9: a made-up session got `version_lost`

**Fixed.** On the harsh network, `majority.yaml` (seed 654136461680) and `snapshots.yaml` (seed 818948341115) broke "same answer", with 36 and 28 answers of 401 whose reason the lab does not know.
The five sessions that we looked up were all forged, and claimed version 1. They should have had `session_invalid`. No call was allowed or refused wrongly.

**Found by** runs of `majority.yaml` and `snapshots.yaml` on the harsh network.

**The cause** is [G1's fix](g1-lost-past.md). A recovery calls lost what the elections before it skipped, from the last version that was published. If a new cluster's first leader is replaced before it publishes anything, that version is 0,
so the range included 1. But a history begins at index 1, which holds no change.

**The fix** is that such a range begins after 1 (`store/chapters.go`). `TestTheFirstVersionIsNeverLostThoughTheFirstLeadersSavedNothing` failed without it. It changes what an entry does in format 8, and costs nothing.
A forged session that claims a version which really was skipped still gets `version_lost`, since a gate cannot tell it from one that was lost.

**A second reader** looked for other honest versions that are called lost, around elections, snapshots, restores, vouches and the raise of the format, and by reading found none. Every version that a client is given has been published, and no lost range holds a published version.
The other direction had four faults, in which a loss went unnoticed. [G1's page](g1-lost-past.md#losses-that-went-unnoticed) has them.
