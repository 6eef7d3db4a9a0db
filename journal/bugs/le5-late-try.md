# LE5: a late try undoes a later command

**Partly fixed.** An operator who runs the command again after `unknown`, and then makes a token of that name, can still lose it to the first try. `TestALateTryOfARevocationSparesTheNextTokenOfThatName`, in internal/keeper, is expected to fail.

**Found by** an outside test that followed other tests' leads.

**How it shows.** `token revoke ci` met a slow connection, and turned to the next keeper. `token create ci` then succeeded, and 2 s later its token stopped working. A region's weight went back in the same way.

**Cause.** `RevokeToken` and `PutRegion` have no id, yet `mayRepeat` sends them again while the first try is on its way. It does so for the changes of members and several other requests too.

**Fix.** The command never has two tries of such a request on their way. It finds a current keeper, sends the request, and waits. It tries again only if the keeper answers that it has not taken the request. Otherwise the outcome is `unknown`. That covers tokens, regions, members, the time, write-offs and a vouch.

**Not chosen.** Ids and receipts would need a new format, and a second kind of receipt for the changes that the log carries out itself. This holds with keepers of every release.

**Test.** `TestARevocationIsNotCalledSavedWhileATryMayYetArrive`, in internal/cli/adminclient, and `TestOnlyAWriteThatHasAnIDOrAddsNothingIsRepeated`.

**Cost.** If its keeper dies in the middle, such a command exits with 2, where it used to turn to another. A command of 0.2.0 still repeats these requests.
