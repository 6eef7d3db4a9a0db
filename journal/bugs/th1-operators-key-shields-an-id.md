# TH1: an operator's key shielded a tenant's from revocation

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** A key's text was the id of a tenant's key, and an operator had imported or edited it. `key revoke --wait` of that id said "enforced everywhere", and the tenant's key worked.

**Cause.** [TE1's fix](te1-decoy-id.md) let an operator's key win over a tenant's id. That was the third rule to prefer one reading, and the third to fail.

**Fix.** If both readings name a key, both are revoked, whoever put them.

**Test.** `revoke-decoy.txtar`.

**Cost.** The audit trail then shows the digits. The policy had them as an id already.
