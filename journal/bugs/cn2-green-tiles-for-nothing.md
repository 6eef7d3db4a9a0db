# CN2: the console called a revocation enforced that matched nothing

**Found by** an outside test in a browser. `Bearer KEY`, a whole JWT, or `partner/carol` under the issuer `main` gave five green tiles, while the credential worked.

**Cause.** The page followed every saved version in the same way, whatever its look-up had found.

**Fix.** A key that no tenant has ends in "revoked 0 keys", with no tiles. A JWT is refused as a key, in Explain too. The page and `jwt revoke` refuse a subject that begins with another issuer's id. A `sub` that really does is written `main/partner/carol`.

**Tests.** `TestThePageRevokesWhatItShowsAndClaimsNoMore`, in Chromium, and `revoke-slips.txtar`.

**Cost.** A text of 32 hex digits takes one more look-up. A key that cannot be looked up is not sent, since [it might be saved as an id](ev1-key-taken-for-an-id.md).
