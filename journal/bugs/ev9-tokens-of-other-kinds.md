# EV9: tokens that are not for bearers open the API

Open.

**Found by** an outside test of everyday use.

**How it shows.** A logout token with the issuer's audience gets 200. So does a DPoP-bound token with no proof, so a thief needs no key.

**Cause.** `Issuers.Verify` reads neither `typ`, `events` nor `cnf`.

**Suggested fix, not built.** Refuse tokens that say that they are of another kind, or are bound. The tester's case passed with a rough patch.

**Test.** `TestOnlyABearersAccessTokenOpensTheAPI`, expected to fail. It covers the two claims, and not `typ`.
