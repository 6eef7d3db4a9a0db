# CA5: a moved key names a key of its old tenant

**Fixed,** in every format.

**Found by** an outside test of callers.

**How it showed.** An operator moves a key that has replaced another. The new tenant's token then reads that other key's id, in `inheritsFrom` of `ListKeys`, `GetKey` and `Explain`.

**Cause, as the code then stood.** `View.Key`, in keeper/store/view.go, lists every former id. Gates heed only those of the same tenant.

**Fix.** It lists only those.

**Test.** `TestAMovedKeyNamesNoKeyOfItsOldTenant`.
