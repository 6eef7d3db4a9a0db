# TO4: a large `apply` that moved `anonymous` stopped half way

**Found by** an outside test of the operator's tools, with 60,000 changes. It exited with 2 twice before it finished.

**Cause.** Parts went by name, so the new anonymous tenant was refused while the old one waited in a later part.

**Fix.** The two tenants are one group, and so change at one version.

**Test.** `apply-parts.txtar`. The fix costs nothing.
