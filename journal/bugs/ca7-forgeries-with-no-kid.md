# CA7: a trickle of forged JWTs shuts out new ones

**Fixed,** in every format.

**Found by** an outside test of callers.

**How it showed.** One issuer has 32 RSA keys of 4,096 bits. 200 forgeries a second with no `kid`, from many addresses, took 13 ms each, and got 80% of another tenant's new tokens 503 on two cores.

**Cause, as the code then stood.** `Issuers.Verify` tries a token with no `kid` against every key of its algorithm.

**Fix.** A token's own turn tries at most four keys that no `kid` names. The rest are tried in one line that all such tokens share. To stop at four [locked out good tokens](tl8-finish-locks-out-good-tokens.md).

**Test.** `TestAForgeryWithNoKidIsTriedAgainstFewKeys`. It counts the work for one forgery.

**Cost.** Such a flood can still shut out the new tokens that need that line.
