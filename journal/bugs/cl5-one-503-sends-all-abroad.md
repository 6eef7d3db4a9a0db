# CL5: one tenant's 503 sends all calls to another region

Open.

**Found by** an outside test of the clients.

**How it shows.** While one tenant got `quota_unavailable`, the Go client sent 20 of 20 calls of another to its `Backup`. They all passed a limit for each key that was spent at home.

**Cause.** `unfit`, in client/client.go, rests the gate at each `quota_unavailable`, though that can be one tenant's alone. `#askInTurn` does the same in TypeScript.

**Suggested fix, untried.** Move only that call on, as for `overloaded`.

**Test.** `TestOneTenantsUnavailableQuotaSendsNoOtherAbroad`, expected to fail. It covers only the Go client.
