# HP11: two quick restarts shut all of a region's subjects out

**Fixed, in every format.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it showed.** A region's only gate is restarted with its folder, and again within a second. A subject that had spent 1 of 100 a day then got `share_empty`.

**The cause, as the code then was.** The first gate's turn lasts about 2 s past its stop. `Counter.Bequeath` passes on only what is known up to the second gate's clock, so the third never learns of the rest of that turn.

**The fix.** A gate can succeed several others, and its file names each whose turn may not be over.

**The test.** `TestTwoRestartsInARowKeepTheCounts` failed first. Random restarts then showed, in 2 of 400 histories, that a shard remembered too few spans of time: 8. It now keeps 128.

**The cost.** None.
