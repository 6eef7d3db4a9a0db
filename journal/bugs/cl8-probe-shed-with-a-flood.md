# CL8: a flood of dead keys refuses calls that have a version token

Open.

**Found by** an outside test of the clients.

**How it shows.** While a revoked key flooded a gate, a fifth of another tenant's calls from TypeScript got `overloaded` if they sent back their `Tollgate-Version`. With no token, none did.

**Cause.** `#askWith`, and `checkWith` in Go, first test an older token with no key. `overload.Tenants.learn` counts every 401 as one tenant, so that probe is shed with the flood.

**Suggested fix, untried.** Let a call carry both tokens.

**Test.** `TestAFloodOfDeadKeysDoesNotRefuseACallWithAnOlderToken`, expected to fail. It covers only the Go client, with a stand-in for the flooded gate.
