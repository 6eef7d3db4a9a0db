# OP3: `replay` revoked nothing after going back to 0.1.0

**Fixed.** A trail had a change of an issuer. At a cluster that was restored with 0.1.0, `replay` failed with 404, and the revoked key stayed allowed.

**Found by** an outside test of the operator's tools.

**The cause.** It read everything first, stopped at any failure, and sent all kinds of change in one edit.

**The fix.** It revokes keys first, whatever it fails to read. Each other kind is a step of its own, whose failure is named. A refused change is found by halving its edit. A file that is cut short is replayed as far as it goes.

**The test.** `TestKeysAreRevokedWhateverElseCannotBeReplayed`.

**The cost.** A replay takes a few more versions.
