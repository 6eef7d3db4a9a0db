# EV9: tokens that are not for bearers open the API

**Fixed,** from format 10.

**Found by** an outside test of everyday use.

**How it showed.** A logout token with the issuer's audience gets 200. So does a DPoP-bound token with no proof, so a thief needs no key.

**Cause, as the code then stood.** `Issuers.Verify` reads neither `typ`, `events` nor `cnf`.

**Fix.** Such tokens get `key_unknown`, and `why` says why (`jwt/kind.go`). ID tokens still pass, since some providers' access tokens have no audience.

**Test.** `TestOnlyABearersAccessTokenOpensTheAPI`, which also shows that a token remembered in the older format is judged again.

**Cost.** An API that checks DPoP itself can no longer have gates accept its bound tokens. Those that are bound to a certificate [still pass](tl8-finish-locks-out-good-tokens.md).
