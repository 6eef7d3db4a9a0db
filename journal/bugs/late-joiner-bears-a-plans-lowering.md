# A plan's earlier limit was held against a tenant that joined later

**Fixed in format 10.**

**Found by** the broker's simulation, in history 7750161.

**How it showed.** A plan was lowered from 6,000 to 100, and a tenant then joined it. A region died before it had settled that lowering, and forfeited 210 of the tenant's 100.

**The cause.** An account took its slot's ceiling, whenever it had joined.

**The fix.** An account that joins a lowered slot records the entry, which costs it a row, and ignores that lowering. If the plan is lowered again in that window, its highest limit counts for all of its tenants, which is [safe](lowered-after-a-death.md).

**The tests.** `TestAPlansEarlierLimitIsNotHeldAgainstATenantThatJoinsLater` and `TestTheHistoryOfALateJoinerStrandsNothing`, in `internal/quota/broker`.
