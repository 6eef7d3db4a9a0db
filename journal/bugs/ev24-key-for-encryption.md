# EV24: a key for encryption verified tokens

**Found by** an outside test of key sets, with a key whose `key_ops` were `encrypt` and `wrapKey`, and which had no `use` or `alg`.

**Cause.** `parseKey` read only `use`.

**Fix.** A key is left out if it has `key_ops`, and those have neither `verify` nor `sign`. A public key that says `sign` is mislabelled, but is meant for signatures and works today, so it stays.

**Test.** `TestAKeyIsJudgedOnlyByWhatMatters`. The fix costs nothing.
