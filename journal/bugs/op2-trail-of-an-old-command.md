# OP2: `replay` passed over what an old command had left out

**Fixed.** The command of 0.1.0 saved the trail of a newer cluster. `replay` exited with 0, and a revoked JWT, a deleted issuer and anonymous calls all worked again.

**Found by** an outside test of the operator's tools.

**The cause.** The old command prints a change that it does not know as `{}`, and drops `anonymous`.

**The fix.** `replay` names each record with a change of no kind. It also names an anonymous tenant that such a record put. Then it exits with 3. What the file lacks cannot be repeated.

**The test.** `TestKeysAreRevokedWhateverElseCannotBeReplayed`.

**The cost.** None.
