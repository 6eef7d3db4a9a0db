# EV26: a jti from a Windows file was revoked with its line end, and the token went on working

**Found by** an outside test that looped over a list in a shell. `jwt revoke --jti` said "revoked 1 token". It also took `Bearer TOKEN`, and saved the token in the audit trail.

**Cause.** `validJWTRevocation` checked only the length of a `jti`.

**Fix.** It refuses hidden characters, spaces at the ends, and a credential anywhere in a `jti` or a subject. The command checks before it sends.
It gives no assurance for an issuer that does not exist. We do not trim the `jti`, since a token's own could end in a space, and would then stay alive in silence.

**Tests.** `revoke-slips.txtar` and `TestNoEditSavesACredential`.

**Cost.** A token whose `jti` really has such a character can be revoked only by its subject.
