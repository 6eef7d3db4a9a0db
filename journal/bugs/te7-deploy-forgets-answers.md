# TE7: after a crash, a lowering and a deploy, a raise allows nothing

**Open.** A short shadow was enforced, a gate was killed, the limit was lowered, and all gates restarted cleanly. After a raise to 10,000 the tenant got 0. 0.2.0 did the same in a like history.

**Found by** an outside test of the fixes.

**The cause.** By reading, [TD1's](td1-fence-shuts-out-a-raise.md) answers are not passed on while a gate is missing from a later edit's. New gates then take the dead one's count for the whole limit.

**The fix.** None was tried.

**The test.** `TestARaiseCanBeSpentAfterACrashALoweringAndADeploy` is expected to fail.

**The cost.** None yet.
