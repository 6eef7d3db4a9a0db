# CL5: one tenant's 503 sends all calls to another region

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** While one tenant got `quota_unavailable`, the Go client sent 20 of 20 calls of another to its `Backup`. They all passed a limit for each key that was spent at home.

**Cause.** Both clients rested a gate at each `quota_unavailable`, though that can be one tenant's alone.

**Fix.** Only `stale`, or being behind the client's own token, rests a gate. After any other 503, just that call goes on.

**Tests.** `TestOneTenantsUnavailableQuotaSendsNoOtherAbroad`, and its like in `alone.test.ts`.

**Cost.** While a gate can charge nobody, each limited call asks it first. The call that was refused still goes to a backup, where a limit with `per` has its own count.
