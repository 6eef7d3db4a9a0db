# OP6b: `undo` refuses an edit of a tenant whose home was retired

**Open.**

**Found by** an outside test of the operator's tools.

**How it shows.** The edit had not touched the home, yet its undo got `there is no region`.

**Cause.** `changesToRestore` sends the home too, and `vetHomes` refuses it.

**Suggested fix, untried.** Leave an untouched home unset.

**Test.** `TestAnEditCanBeUndoneThoughItsTenantsHomeWasRetiredBefore`, in internal/keeper, is expected to fail.
