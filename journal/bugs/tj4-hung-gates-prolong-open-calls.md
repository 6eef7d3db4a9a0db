# TJ4: hung gates kept a revoked key's WebSocket open for 13 s

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** With four gates paused, the Express middleware closed it after 13 s. With three of four, both middlewares took 3 to 5 s.

**Cause.** They waited out each gate in turn, and the TypeScript one began its 5 s only after the first round.

**Fix.** They ask the next gate after 100 ms, and count from the last word of any.

**Test.** `TestHungGatesHideNoRevocationFromAnOpenCall`. The TypeScript side was checked only by the tester's script.
