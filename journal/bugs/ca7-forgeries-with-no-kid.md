# CA7: a trickle of forged JWTs shuts out new ones

Open.

**Found by** an outside test of callers.

**How it shows.** One issuer has 32 RSA keys of 4,096 bits. 200 forgeries a second with no `kid`, from many addresses, took 13 ms each, and got 80% of another tenant's new tokens 503 on two cores.

**Cause.** `Issuers.Verify` tries a token with no `kid` against every key of its algorithm.

**Suggested fix, untried.** Bound the keys that are tried for one token.

**Test.** `TestAForgeryWithNoKidIsTriedAgainstFewKeys`, expected to fail. It counts the work for one forgery, and not the refusals.
