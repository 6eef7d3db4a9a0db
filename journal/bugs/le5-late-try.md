# LE5: a late try undoes a later command

**Open.**

**Found by** an outside test that followed other tests' leads.

**How it shows.** `token revoke ci` met a slow connection, and turned to the next keeper. `token create ci` then succeeded, and 2 s later its token stopped working. A region's weight went back in the same way.

**Cause.** `RevokeToken` and `PutRegion` have no id, yet `mayRepeat` sends them again while the first try is on its way. It does so for the changes of members and several other requests too.

**Suggested fix, untried.** Give those requests ids and receipts.

**Test.** `TestALateTryOfARevocationSparesTheNextTokenOfThatName`, in internal/keeper, is expected to fail. It covers the token, and not the weight.
