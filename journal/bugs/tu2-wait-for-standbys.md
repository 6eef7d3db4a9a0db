# TU2: with two standbys down, a restart of three voters left every gate `stale`

**Fixed,** by undoing its cause. It was never released.

**Found by** an outside test of an attempt at [L3](l3-demoted-voter.md).

**How it showed.** Two standbys that had never voted were stopped. Three voters were killed, and started with whole disks. Every gate was still `stale` 40 s after all five voters were up, and `status` asked for a vouch.
With one standby down, service was back in 6 s, and with 0.2.0 and two down, in 7 s. That broke promise D2, that starting all five keepers brings service back in seconds.

**Cause.** The attempt made a recovery wait whenever two regions had a silent standby, even if no disk was empty.

**Fix.** A recovery waits for standbys only if a voter of those regions may have an empty disk, as before.

**Test.** `TestAVouchEndsTheWaitForStandbysThatNeverVoted`, in internal/replog/replica, fails with the wider wait. The attempt had changed it to expect that wait, which should have warned us.

**Cost.** The last case of L3 stays open.
