# TH3: a decoy id shielded a key that was yet to be imported

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** A tenant put a leaked key of 32 hex digits, or its first 12, as an id. `key revoke` of that key said "enforced everywhere", and after its import it worked.

**Cause.** The command took the digits for an id if any id began like them.

**Fix.** It looks up the whole id. If a tenant put that, it revokes the digits as a key too, unless they are in what is plainly a list of ids.

**Test.** `revoke-decoy.txtar`.

**Cost.** Revoking a tenant's key by its id saves a second revocation, which names no key. A list of ids takes one more look-up for each thousand.
