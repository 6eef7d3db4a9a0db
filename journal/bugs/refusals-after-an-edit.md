# A short limit refuses retries for seconds after a deep lowering

**Fixed in simulation, in format 10.** Calls can still be refused until the gates have answered.

**Found by** our design of lowerings.

**How it shows.** A limit of 1,000 with 150 spent is lowered to 200. Two seconds later, 1 of 5 retried calls passes in simulation, though 50 units are left. After 8 s all do.

**The cause.** Gates [withhold their units](../superseded/lowerings-hold.md#short-windows) until the debts of those that spent more are paid.

**The fix.** Gates [release those units](t10-raise-after-a-lowering.md#a-deploy-whose-stops-overlapped-held-a-raise) as soon as all have stated that they owe nothing.

**The test.** `TestARetryPassesJustAfterADeepLowering`, in `internal/quota`, failed first.
