# W13: a long limit's later windows are dealt by its present cost

**Found by** the outside readers of bea300c.

**How it showed.** Three days after a cost went from 50 to 1, three regions of five refused the window's first call.

**Cause.** Long windows have no standings, so they were dealt for ever in pieces of the account's first cost.

**Fix.** The account's row of terms names the grain, from the first window that no broker can have opened, as it names the usual region. An edit of a plan writes no row for each tenant,
so there the grain changes when the log next hears of the tenant's calls.

**Tests.** `TestLaterWindowsAreDealtByThePresentCost` and `TestAPlansNewCostDealsTheWindowsAfterTheTenantsNextCall`. Both failed first.

**Cost.** Three new fields in format 8, and one row for each account whose cost changes.

**A second reader** read this against a restore, a put-back and the raise of the format, and found nothing.
