# TA5: gates gave their counts to a cluster that they refused

**Fixed.** All keepers started with their disks unmounted, and later with them. Gates answered `stale` meanwhile, but 100 earlier calls were missing from a bill that succeeded.

**Found by** an outside test of the fixes.

**The cause.** [LE6's fix](le6-gates-follow-an-empty-cluster.md) guarded only the feed. The empty cluster gave receipts for the counts.

**The fix.** A keeper names its history before it is sent any counts, and the gate asks the same question of it as of a snapshot. A restore of a mistyped path now also marks the folder.

**The test.** `TestNoCountsGoToAClusterThatTheGateRefuses` failed first.

**The cost.** None. A gate that is still reading its copy does not yet know its history.
