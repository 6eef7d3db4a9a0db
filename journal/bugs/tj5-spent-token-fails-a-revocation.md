# TJ5: a revocation that was saved ended with an error

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** With a token that had used up its unknown ids, `key revoke` of a tenant's key said that nothing was revoked, and did not wait.

**Cause.** [The second edit](th4-repeated-revocation-is-rejected.md) named only unknown ids, and was refused.

**Fix.** Every key that exists is in the first edit. If the second fails, the command says what that leaves out, and goes on.

**Test.** Only the tester's script, since it takes 250,000 revocations.
