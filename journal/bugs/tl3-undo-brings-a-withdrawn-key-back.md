# TL3: an undo brings back a withdrawn signing key

**Fixed.** No release had it.

**Found by** an outside test of the fixes to rules and issuers.

**How it showed.** An issuer was deleted for a stolen key, the provider withdrew the key, and the deletion was undone. The thief's token was allowed for up to 0.9 s, and for all of the 20 s watched if the provider was down.

**Cause.** [The fix of CA12](ca12-undo-loses-fetched-keys.md) restored the former keys without asking the provider.

**Fix.** A deletion drops the keys for good. An undo of a change of address only puts them in reserve. They are used if the address fails and no keeper has fetched any within 2 s, and the answer then names them. Gates would have trusted them in that outage had there been no edit.

**Tests.** `TestAnUndoBringsNoWithdrawnKeyBack`.

**Cost.** Such an undo takes 2 s in an outage. An issuer that is deleted in an outage has no keys until that ends, unless it is put with `--jwks`.
