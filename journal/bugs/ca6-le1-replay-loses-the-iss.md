# CA6 and LE1: `replay` revoked JWTs under the wrong `iss`

**Fixed.** A JWT was revoked, and its issuer's id then went to another provider. After a restore, `replay` exited with 0, and the token was allowed in every region.

**Found by** two outside tests, of callers and of other tests' leads.

**The cause.** A revocation holds by the issuer's id and by its `iss`. The audit trail had only the id.

**The fix.** From format 10 a keeper completes each revocation with its `iss`, and takes one that is given. For an older record, `replay` goes by the trail's earlier changes of that issuer. If it cannot be sure, it names the issuer and exits with 3.

**The test.** `TestScripts/replay-policy` failed first. It puts the old provider only after the replay.

**The cost.** Audit records of such revocations are longer by the `iss`.
