# A token that is bound to a certificate passed without it

**Fixed,** from format 10.

**Found by** a review of [the fix that let such tokens pass](tl8-finish-locks-out-good-tokens.md).

**How it showed.** A JWT whose `cnf` has `x5t#S256` was allowed from anybody, though its provider meant it only for the holder of one certificate.

**Cause.** Gates took for granted that whatever ends TLS checks the binding.

**Fix.** A gate refuses such a token unless its config has `allow_bound_jwts`, and `tollgate why` says so. The setting is a gate's and not an issuer's, so that it can be made before `upgrade finish`, and no honest caller is locked out in between.
A gate cannot check the binding itself: no proxy's check carries the certificate, and its own proxy asks for none.

**Test.** `TestABoundTokenPassesOnlyWhereSomethingChecksItsCertificate`.

**Cost.** A site with such tokens has an upgrade step.
