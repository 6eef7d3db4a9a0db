# CA5: a moved key names a key of its old tenant

Open.

**Found by** an outside test of callers.

**How it shows.** An operator moves a key that has replaced another. The new tenant's token then reads that other key's id, in `inheritsFrom` of `ListKeys`, `GetKey` and `Explain`.

**Cause.** `View.Key`, in keeper/store/view.go, lists every former id. Gates heed only those of the same tenant.

**Suggested fix, untried.** List only those.

**Test.** `TestAMovedKeyNamesNoKeyOfItsOldTenant`, expected to fail.
