# TL9: a WebSocket with costly rules outlives any forbid

Fixed.

**Found by** an outside test of the checks on open calls, before their release.

**How it showed.** At the gate's proxy, a tenant had 20 rules with `like`, and opened a path of 1,000 bytes. That WebSocket still carried messages 5 s after a forbid for all tenants.

**Cause.** To be cheap, `Gate.Recheck` allowed any call whose rules ran past the quick budget.

**Fix.** Such rules are run in full, in their tenant's turn, once the policy has changed and the lease of their last verdict is over. So a change takes hold within the same bound as for a new call.
To run them at each new version would cost too much, since every session makes one.

**Test.** `TestAForbidEndsAWebSocketWhoseRulesAreCostly`.

**Cost.** While the policy keeps changing, each such call takes one turn in each lease. One that gets no turn is held, and ended after 30 s.
