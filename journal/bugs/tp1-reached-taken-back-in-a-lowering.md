# TP1: `limit_reached` was taken back as a window of a few seconds was lowered

**Fixed, in every format.** No limit was exceeded.

**Found by** an outside check of recorded calls against the promises.

**How it showed.** With no fault, a client called one region's two gates in turn while its limit of 2 s or 4 s was lowered and raised. A call was allowed 20 to 40 ms after `limit_reached`, in the same window and version. That befell 1 of 12 tenants in each of two runs, and none of 6 that were not edited.

**Cause.** A window of under 5 s ends before gates could settle their debts, so a lowering of it has no fence. One gate knew that the new limit was spent, while another still had its part of it. [TG3's fix](tg3-reached-during-a-lowering.md) looked only at fences.

**Fix.** A gate that hears of such a lowering notes the last window that any gate may have opened by the old limit. Through that one, it says `share_empty` of a window that it knows to be spent (`othersMayPay`).

**Test.** `TestLimitReachedIsFinalInABriefWindowThatIsLowered`, in `internal/quota/safety`, failed first.

**Cost.** In those windows, which begin within a few seconds of the edit, a tenant that has spent the new limit is told to retry.
