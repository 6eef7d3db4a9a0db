# W19: a raise lost the part of a region that was down

**Fixed.** Format 8 left the cases at the end. In format 9 [a region lends a raise only on the log's word](../superseded/lending-a-raise.md), which replaces the fix on this page.

**Found by** someone who was not recorded.

**How it showed.** A region lost power with 20 units of 100. The limit was raised to 1,000 before it was back, and the tenant then got 800 calls, where a crash should cost only what the dead nodes held.

**Cause.** A new broker assumed that the missing gates had the region's share of the highest limit. It had to, since a broker that the log cannot hear may still hear of a raise, and lend it.

**Fix** (`long/raise.go`). If some region is past its horizon, the log records the time of a raise and the ceiling until then, for the account or for its plan.
It keeps the first raise that each region has missed, and a tenant that leaves a plan takes that plan's with it.
A broker lends nothing of such an account until its own horizon has passed that time, so the next one can go by the old ceiling.

**Tests.** `TestARaiseWhileARegionIsDownCanBeSpentInFull` failed first. `TestNoHistoryOfRaisesInASilentRegionOverspends` is a new adversary, in which a region hears the log and is not heard.

**Cost.** A list in a row of terms, and one such row for each raise while a region is silent. For the rest of that window, a tenant that joins or leaves such a plan writes one too. A region that returns gives 503 for the accounts that were raised meanwhile, until the log has had one entry of its broker's.

**What a raise can still lose.** A raise can be spent as soon as it reaches a region, so one that comes within 5 s of that region's last word may have been spent there, and its part is forfeited.
The same holds if the region's next broker is replaced before it has [recorded its doubt](w1-w8-w11-doubt.md), since that broker may have lent the raise.
In both, a history in which the region spent its part looks the same to the log, so neither can be helped unless every raise waits for a commit in each region before it can be spent.
`TestARaiseJustAfterARegionHasLostPowerCanBeSpentInFull` and `TestARaiseCanBeSpentInFullThoughTheRegionFailsAgainAsItReturns` show the two, and are expected to fail.

**A second reader** found no overspend, by reading or with moves between plans. But the log remembered only one raise, so a second region's outage ended at 780 of 940, and a tenant that left a raised plan at 800 of 980.
Both are fixed. `TestARaiseWhileASecondRegionIsDownCanBeSpentInFull` and two more cases of the first test failed first. `TestNoHistoryOfRaisesInOverlappingOutagesOverspends` is a new adversary.
On real processes, after an upgrade from format 7, both a tenant that stayed on its raised plan and one that left it got 980 of 980. A raise of a plan of 120,000 tenants took the ledger 11 ms, and made an update of 40 bytes.
To move all of them to another plan then made 7.3 MB of updates, where it would have made 5.1 MB.

**A third reader** attacked the list with outages of four regions in turn, among deletions, edges of windows, and moves just before or after an edit of a plan. None of 4,000 histories overspent. A row keeps at most two raises for each region, and the last.
