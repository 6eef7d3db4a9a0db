# EV25: a private key in an issuer's set was saved, and shown to readers

**Found by** an outside test of key sets. Beside a public key it put a private one with only `d`. A read-only token found that in `issuer list --json` and in the audit trail.

**Cause.** `parseKey` asked whether a key was public only after the library had read it. One that it could not read was passed over, and the set was saved as it was given.

**Fix.** Any key with a private member refuses the set, readable or not. A keeper saves only the public keys that it has read, so members that we do not know go too. `ListIssuers` and `ListAudit` cut down in the same way a set that was saved with a secret.
A gate still uses the public keys of such an older set. Disks and backups keep what was saved, so that key must be replaced.

**Tests.** `TestAKeyIsJudgedOnlyByWhatMatters` and `TestOnlyTheUsableKeysOfASetAreSaved`.

**Cost.** `jwks` no longer comes back as the text that was sent.
