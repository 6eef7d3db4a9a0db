# TE3: gates gave keys' last uses to a cluster that they refused

**Fixed.** Keepers ran on empty disks for 100 s. With the disks back, a used key showed as "not seen".

**Found by** an outside test of the fixes.

**The cause.** [TA5's fix](ta5-counts-sent-to-an-empty-cluster.md) guarded one of the two places that send reports.

**The fix.** Both wait for their ticket through one function, which checks the keeper's history.

**The test.** `TestNoCountsGoToAClusterThatTheGateRefuses`. On real processes the use now shows.

**The cost.** None.
