# W14 is open: a lowering after the usual region's power loss can leave nothing

**How it shows.** A tenant with 1,000 makes 12 calls in one region, which is sent more units and then loses power with 419. The limit is then lowered to 100, and the tenant gets no more calls.
`docs/limits.md` says that a lowering never makes the loss more than the region's share of the present limit. The other order was [W4](bug-w4-w9-w10-debts.md). `limit reopen` makes up for it.

**Cause.** A lowering is set only against the region's opening (`Long.costOfLoss`), and not against the units that it had been sent. Those count in full, as if they had been spent.

**What was considered.** No code was tried. To shrink the loss in proportion makes that region's share higher under a lower limit, and the bound needs the opposite, since brokers may know different limits.
The relief would have to go to the regions that gave the units, by no more than their openings shrink, and that must hold through rounding and the reserve.

**Test.** `TestALoweringAfterAPowerLossLeavesWhatTheUsualRegionDidNotHold` is expected to fail.
