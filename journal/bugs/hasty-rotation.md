# A new signing key is refused until a keeper has fetched it

**Open.**

**Found by** somebody who was not recorded.

**How it shows.** If a provider signs with a key as soon as it publishes it, good tokens get 401 for up to 30 s.

**The cause.** Keepers fetch on a timer, and gates never call out, so a token with an unknown key causes no fetch.

**The fix.** None was tried. A lower `jwks.refresh` shortens the wait.

**The test.** `TestANewSigningKeyIsSavedBeforeItsFirstToken`, in `internal/keeper/jwks`, is expected to fail. Its control passes.
