# HP11: two quick restarts shut all of a region's subjects out

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** A region's only gate is restarted with its folder, and again within a second. A subject that had spent 1 of 100 a day then got `share_empty`.

**The cause.** The first gate's turn lasts about 2 s past its stop. `Counter.Bequeath` passes on only what is known up to the second gate's clock, so the third never learns of the rest of that turn.

**The suggested fix, untried.** Write every predecessor whose turn has not ended into the file.

**The test.** `TestTwoRestartsInARowKeepTheCounts`, in `internal/subject`, is expected to fail. Its control passes.
