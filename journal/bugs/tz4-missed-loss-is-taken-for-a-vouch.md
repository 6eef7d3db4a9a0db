# TZ4: a voter that had missed a loss was taken to have been vouched for

**Fixed.**

**Found by** an outside test of [the fix for refilled disks](refill-from-a-laggard.md).

**How it showed.** Three keepers saved a revocation. Two lost their disks and copied laggards. The third then lost its disk, and restarted while one of its links was down. A leader was elected with no vouch, and the revoked key worked.

**Cause.** The voter behind that link still counted the third's old disk, and so withheld nothing. The refilled keepers took that for an operator's word.

**Fix.** A refilled keeper that has heard of the loss of most disks is released only by a vouch, which reports carry as a count of losses.

**Test.** `TestAVoterThatMissedALossReleasesNoRefilledDisks` failed before.

**Cost.** A keeper of an older release takes refilled disks for good ones, so in such a loss during an upgrade the vouch must be given at an upgraded keeper.
