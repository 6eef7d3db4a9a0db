# TH2: a rule for all tenants published a tenant's key

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** A forbid for all tenants named a key of 32 hex digits in place of its id. It was saved and shown, and never matched.

**Cause.** A key that a tenant had last edited stopped only that tenant's changes.

**Fix.** It stops every change that covers its tenant, so also a rule for all tenants.

**Test.** `revoke-decoy.txtar`.

**Cost.** A tenant that knows an id before its key is put can hold up such a rule, until the key is put or the decoy is revoked.
