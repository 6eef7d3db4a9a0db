# ST4: a small import makes every gate load a snapshot

**Fixed, from format 10.**

**Found by** an outside test of large edits.

**How it shows.** An import gave 16 KiB of scopes to 1,200 keys that had inherited rules by rotation. Every gate loaded a snapshot, and another tenant got up to 104 answers of `stale`.

**Cause.** `keepFormerIDs` makes a profile with all the scopes for each such key, which `Cost` does not count. The update passes 16 MiB, so the tail drops it.

**Fix.** In the update, such a profile names the one whose scopes it has (`Profile.scopes_of`), so each takes some 30 bytes.

**Not chosen.** A keeper could split the batch. But an import that was cut off between the parts would have saved a digest that its client never made, and could not go on.

**Tests.** `TestAnImportOfRotatedKeysMakesNoGateLoadASnapshot`, in internal/keeper, failed before. `TestAProfileCanHaveTheScopesOfAnEarlierOne` is in internal/policy.

**What is left.** The store and its snapshots still hold the scopes once for each such key, and `Cost` does not count writing them.
