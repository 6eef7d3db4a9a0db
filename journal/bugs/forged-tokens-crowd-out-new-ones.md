# Forged JWTs from many addresses crowd out good new ones

**Open.**

**Found by** the measurements of [JWTs](../decisions/jwts.md).

**How it shows.** During such a flood, a good token that the gate has not seen gets 503. Keys, and tokens that it has seen, still pass.

**The cause.** Only verifying tells a forged token from a good one. The places in which tokens wait for that are bounded for each source, and many sources fill them all.

**The fix.** None is known.

**The test.** `TestForgedTokensFromManyAddressesLeaveAPlaceForAGoodOne`, in `internal/gate`, is expected to fail. Its control passes.
