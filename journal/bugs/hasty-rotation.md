# A new signing key is refused until a keeper has fetched it

**Fixed in 0.4.0.**

**Found by** somebody who was not recorded.

**How it shows.** If a provider signs with a key as soon as it publishes it, good tokens get 401 for up to 30 s.

**The cause.** Keepers fetch on a timer, and gates never call out, so a token with an unknown key causes no fetch.

**The fix.** A gate names such issuers when it next asks for a proof, and that keeper fetches their keys within a second. Forged tokens can make a keeper fetch only every 3 s.

**The test.** `TestAnUnknownKeyIsFetchedAtOnceAndAFloodOfThemSeldom`.
