# TL2: a revoked JWT works again at a later issuer

**Fixed.** No release had it.

**Found by** an outside test of the fixes to rules and issuers.

**How it showed.** Another provider had the same `iss`. A token was revoked, and its provider was then put under another id, for another tenant. The token got 200.

**Cause.** To spare the other provider, [the fix of EV19](ev19-revocation-crosses-issuers.md) filed a revocation under the ids and tenants that it reached at that moment.

**Fix.** A revocation lists whom it spares. It holds for the whole `iss`, but each signing key that only strangers have gets a row of its own, which counts instead (`store/namesakes.go`). A later revocation that does not spare such a key extends that row.
We considered adding the issuer's own keys to the old list, but that misses a key that keepers have not fetched yet. To spare a stranger by its id would fail once that id was given this provider's key.

**Tests.** `TestARevocationSparesOnlyTheKeysThatStrangersHad` failed before. `TestSparingAStrangerUndoesNoOtherRevocation` guards the new rows.

**Cost.** A row for each spared key, and 32 bytes in each remembered token. One edit may look at 8,192 keys and issuers, and a cluster may write a million such rows. Past either bound a revocation spares nobody, which only refuses.
