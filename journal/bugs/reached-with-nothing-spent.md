# `limit_reached` is said with nothing spent, after a smaller loss

**Open.** The broker's adversary found it, in history 7750161. That now passes, but 4 of 12,000 fresh histories show the like. No fix has been tried.

**How it shows.** Gates and keepers die amid quick edits, near a window's edge. A gate later says `limit_reached` with 0 of 100 units spent, where the judge accepts a loss of only 62.

**Cause.** In the three that we read, a region loses power, and its [loss is counted under a higher limit](lowered-after-a-death.md). Where it had not settled the lowering, it may truly have spent that much, so no fix keeps the bound.
But in history 8900738 the window never had the higher limit. The region had left a lowering of the month before unsettled, and the tenant left its plan 4 s before the edge. An account has one ceiling for both of its windows in use (`rememberCeiling`), so by our reading the new month took over the old one's.

**Suggested fix, untried.** Keep a ceiling for each of the two windows.

**Test.** `TestAnUnspentWindowIsNotReachedAfterASmallerLoss`, in `internal/quota/broker`, plays that history, and is expected to fail.
