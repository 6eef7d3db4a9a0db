# TB2: one tenant kept `apply` from ever succeeding

**Found by** an outside test of the fixes. A tenant put one rule five times a second. Ten of ten runs of `apply` failed, so another tenant's forbid was not saved.

**Cause.** `ifUnchangedSince` counted every edit, whoever made it.

**Fix.** Tenants' edits have stamps of their own, which count only against a tenant's edit (`store/conditions.go`). Before format 10 the keeper finds the author in the audit trail.

**Test.** `TestAnEditThatWasOvertakenIsRefusedInEveryFormat`.

**Cost.** `apply` may replace a rule that a tenant wrote after `apply` read, as it did in 0.2.0.
