# EV16b: a key that was not checked reaches the API

Fixed at the gate's proxy.

**Found by** an outside test of everyday use.

**How it showed.** With `key_header: apikey`, the API gets a revoked key as `Authorization: Token`, beside a good `apikey`. An API that still reads that header acts for the wrong caller.

**Cause.** The gate's proxy passes on schemes that it does not know.

**Fix.** An `Authorization` in which the gate found no key is withheld. An API that signs its calls there sets `proxy.keep_authorization`.

**Test.** `TestTheAPIGetsNoKeyThatWasNotChecked`.
