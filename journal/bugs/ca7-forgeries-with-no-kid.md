# CA7: a trickle of forged JWTs shuts out new ones

**Fixed,** from format 10.

**Found by** an outside test of callers.

**How it showed.** One issuer has 32 RSA keys of 4,096 bits. 200 forgeries a second with no `kid`, from many addresses, took 13 ms each, and got 80% of another tenant's new tokens 503 on two cores.

**Cause, as the code then stood.** `Issuers.Verify` tries a token with no `kid` against every key of its algorithm.

**Fix.** At most four keys are tried that no `kid` names.

**Test.** `TestAForgeryWithNoKidIsTriedAgainstFewKeys`. It counts the work for one forgery.

**Cost.** A provider with over four keys of one algorithm must give a `kid`, in its tokens and its keys.
