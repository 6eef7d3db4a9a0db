# TE7: after a crash, a lowering and a deploy, a raise allows nothing

**Fixed.** A short shadow was enforced, a gate was killed, the limit was lowered, and all gates restarted cleanly. After a raise to 10,000 the tenant got 0. 0.2.0 did the same in a like history.

**Found by** an outside test of the fixes.

**The cause.** A snapshot shows that a window was enforced, and not that every gate had answered for that. The lowering's fence stays while a gate is missing, so new gates took the dead one's count for the whole limit.

**The fix.** A statement names the accounts whose enforcement is settled and whose lowering is not (`only_lowered`).

**The test.** `TestARaiseCanBeSpentAfterACrashALoweringAndADeploy`.

**The cost.** A few bytes in a statement for each such account.
