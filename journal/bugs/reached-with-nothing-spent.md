# `limit_reached` is said with nothing spent, after a smaller loss

**Open.** The broker's adversary found it, in history 7750161. No fix has been tried.

**How it shows.** Gates and keepers die amid quick edits, near a window's edge. A gate later says `limit_reached` with 0 of 100 units spent, where the judge accepts a loss of only 62.

**Cause.** It has not been traced. The log shows one region with 210 units lost and a share of -190. So it may be [a loss under a higher limit](lowered-after-a-death.md) that is charged in full to the lower one.

**Test.** `TestAnUnspentWindowIsNotReachedAfterASmallerLoss`, in `internal/quota/broker`, is expected to fail.
