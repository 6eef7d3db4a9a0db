# ST4: a small import makes every gate load a snapshot

**Open.**

**Found by** an outside test of large edits.

**How it shows.** An import gave 16 KiB of scopes to 1,200 keys that had inherited rules by rotation. Every gate loaded a snapshot, and another tenant got up to 104 answers of `stale`.

**Cause.** `keepFormerIDs` makes a profile with all the scopes for each such key, which `Cost` does not count. The update passes 16 MiB, so the tail drops it.

**Suggested fix, untried.** Count those profiles before the batch is proposed, and split it. Or let a profile refer to another's scopes.

**Test.** `TestAnImportOfRotatedKeysMakesNoGateLoadASnapshot`, in internal/keeper, is expected to fail.
