# MO6: a tenant spent both a grant and the units that it stood for

**Found by** an outside test of monthly limits, on real processes.

**How it showed.** A machine with a keeper and a gate froze, an operator ran `limit reopen`, and the machine thawed. A tenant with no unreported call got 1,200 of 1,000, or 1,880 with its home there.

**Cause.** A reopening grants what is in doubt as well as what is lost. The doubted units stayed in the region's share, and could be spent again once the gate's marks came.

**Fix.** From format 10, a region's grant is worth no more than that region has lost or still has in doubt (`long.Record.GrantInForce`). That is worked out when a window is read, so the end of a doubt writes no row.
The broker has the marks before the log hears of them, and holds the difference back meanwhile.

**Test.** `TestAGrantEndsWithTheDoubtThatItWasFor`, which ended at 1,200 before. On real processes both tenants now get 1,000.

**On the way.** `TestAReopenedRegionThatFallsSilentWithUnitsInDoubtIsNotCalledSpent` required the 150 of 100, and the judge required a spare grant to replace another region's later loss. Both now follow the new rule.

**Cost.** That later loss needs a reopening of its own. A gate's headers show the old grant until the window's next row.

**What is left.** The grant stays on record, so it replaces a later loss in the same region and window with no new reopening.
