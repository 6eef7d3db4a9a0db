# EV29: a short JWT that was revoked as a key passed with its last letter changed

**Found by** an outside test with an EdDSA token of under 256 bytes. After `key revoke --raw` it got `key_revoked`, and another spelling of its signature got 200.

**Cause.** With `--raw` the command hashed any text that was short enough for a key. A hash stops only one spelling.

**Fix.** The command and the console refuse a JWT there, unless a tenant has it as a key. Strict Base64 would not have been enough, since an ES256 signature has two forms.

**Test.** `revoke-slips.txtar`.

**Cost.** One look-up, for such a text alone. A key that looks like a JWT and is not imported yet must be revoked by its id.
