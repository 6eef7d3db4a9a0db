# EV4: a provider's new key was dropped in silence

**Found by** an outside test with forms that providers serve: a certificate with a negative serial, and an `n` with padding. All of that key's tokens got 401, and nothing said why.

**Cause.** The library judged members that we then threw away, and `ParseKeySet` forgot the error if any other key was usable.

**Fix.** The library is given only the members that a verifier needs, without padding. Each signing key that is still left out is named, in a warning of the edit or in `issuer list`. Keepers save the keys in their plain form, so older gates can use them too.

**Tests.** `TestAKeyIsJudgedOnlyByWhatMatters` and `TestOnlyTheUsableKeysOfASetAreSaved`.

**Cost.** A key's JSON is decoded twice more, and its certificates not at all. We did not measure that. For a set that an older release saved with `--jwks`, old and new gates can differ until all are upgraded, or the issuer is put again.
