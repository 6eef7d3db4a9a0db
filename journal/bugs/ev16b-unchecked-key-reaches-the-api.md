# EV16b: a key that was not checked reaches the API

Open.

**Found by** an outside test of everyday use.

**How it shows.** With `key_header: apikey`, the API gets a revoked key as `Authorization: Token`, beside a good `apikey`. An API that still reads that header acts for the wrong caller.

**Cause.** The gate's proxy passes on schemes that it does not know.

**Suggested fix, untried.** Remove the header unless a setting keeps it.

**Test.** `TestTheAPIGetsNoKeyThatWasNotChecked`, expected to fail.
