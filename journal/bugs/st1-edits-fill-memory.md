# ST1: small edits filled every gate's memory

**Fixed, in every format.** A tenant with 2 MB of limits put one short rule again and again. In 15 s a gate grew by 3.3 GiB, and it took 1.7 GiB at each start.

**Found by** an outside test of extreme input.

**The cause.** Each edit copied the tenant's limits into an arena. Only the collector unmaps an old arena, and it does not count them, so no collection came.

**The fix.** Limits of over 1 KiB lie apart from their tenant's record, as its older rules do. And `Arena.Drop` begins a collection for each 64 MiB of dropped arenas, whatever edits made them.

**The test.** `TestAnEditOfARuleDoesNotCopyItsTenantsLimits` failed first. `TestDroppedArenasAreCollectedThoughTheHeapDoesNotGrow` holds the second rule. On real processes, 1,389 such edits grew a gate by 8 MiB, and it started with 94 MiB.

**The cost.** A call of a tenant with large limits follows one more pointer. The feed waits for a collection only if 64 MiB more are dropped while one runs. An edit of a limit still copies all of its tenant's limits.
