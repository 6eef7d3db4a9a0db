# TF1: a TypeScript import forgot its timeout's signal

**Fixed, and never released.** An import with `AbortSignal.timeout(15000)` ran for 25 s.

**Found by** an outside test of the fixes.

**The cause.** [CL12's fix](cl12-backup-that-is-left.md) used `AbortSignal.any`, which in Node 20 lets such a signal be collected.

**The fix.** The client listens to the caller's signal itself.

**The test.** "a signal outlasts collections", in admin.test.ts.

**The cost.** None.
