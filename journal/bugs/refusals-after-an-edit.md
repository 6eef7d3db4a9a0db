# A short limit refuses retries for seconds after a deep lowering

**Open.**

**Found by** our design of lowerings.

**How it shows.** A limit of 1,000 with 150 spent is lowered to 200. Two seconds later, 1 of 5 retried calls passes in simulation, though 50 units are left. After 8 s all do.

**The cause.** Gates [withhold their units](../decisions/lowerings-hold.md#short-windows) until the debts of those that spent more are paid.

**The suggested fix, untried.** Have units name the terms that issued them, in a new format.

**The test.** `TestARetryPassesJustAfterADeepLowering`, in `internal/quota`, is expected to fail. Its control passes.
