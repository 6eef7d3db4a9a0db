# OP6b: `undo` refuses an edit of a tenant whose home was retired

**Fixed.**

**Found by** an outside test of the operator's tools.

**How it shows.** The edit had not touched the home, yet its undo got `there is no region`.

**Cause.** `changesToRestore` sends the home too, and `vetHomes` refuses it.

**Fix.** An undo leaves a home unset unless the edit touched it.

**Test.** `TestAnEditCanBeUndoneThoughItsTenantsHomeWasRetiredBefore`, in internal/keeper, failed before.

**Cost.** None.
