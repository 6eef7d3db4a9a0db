# CL8: a flood of dead keys refuses calls that have a version token

**Fixed** in the gate, so for clients of 0.2.0 too.

**Found by** an outside test of the clients.

**How it showed.** While a revoked key flooded a gate, a fifth of another tenant's calls from TypeScript got `overloaded` if they sent back their `Tollgate-Version`. With no token, none did.

**Cause.** `#askWith`, and `checkWith` in Go, first test an older token with no key. `overload.Tenants.learn` counts every 401 as one tenant, so that probe is shed with the flood.

**Fix.** A call with an empty credential, a token and no host is always ordinary (`overload/probe.go`). The probe was also shed with a flood of anonymous calls, and that has ended too.
Letting a call carry both tokens would have mended only new clients, and they would still need the probe for old gates.

**Test.** `TestAClientsTestOfATokenIsNotShedWithAFlood`. It replaces a test of the client against a stand-in that shed every probe.

**Cost.** A flood of calls that look like probes is not shed before other calls. The same is true of a flood of random keys.
