# TH5: `key expire` and `key rotate` acted on the wrong key

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** Keys of 32 hex digits were imported first as ids, and then as keys. Both commands changed the useless row, and the key went on working.

**Cause.** Digits that were both an id and a key were taken for the id.

**Fix.** Every command but `key revoke` refuses them, and gives the key's own id, until that key is revoked.

**Test.** `revoke-decoy.txtar`.

**Cost.** A tenant can hold up commands about an id that it knows, until its decoy is revoked.
