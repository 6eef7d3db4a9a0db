# LE5: a late try undoes a later command

**Fixed for tokens, and from format 10 for regions' weights and [members](le5-late-change-of-members.md).** A change of the time that ended as `unknown` can still arrive after a later one.

**Found by** an outside test that followed other tests' leads.

**How it shows.** `token revoke ci` met a slow connection, and turned to the next keeper. `token create ci` then succeeded, and 2 s later its token stopped working. A region's weight went back in the same way.

**Cause.** `RevokeToken` and `PutRegion` have no id, yet `mayRepeat` sends them again while the first try is on its way. It does so for the changes of members and several other requests too.

**Fix.** The command never has two tries of such a request on their way. It finds a current keeper, sends the request, and waits. It tries again only if the keeper answers that it has not taken the request. Otherwise the outcome is `unknown`. That covers tokens, regions, members, the time, write-offs and a vouch.

**The second fix.** An operator who ran the command again after `unknown`, and then made a token of that name, could still lose it to the first try. So `RevokeToken` and `PutRegion` take `ifUnchangedSince`, and the command sends the version that it has just read.
The log refuses the try if the token was made, or the region put, after that. Before format 10 the keeper tests a token's age as the request arrives, and ignores a region's condition. A keeper of an older release is sent the request without it.

**Not chosen.** Ids and receipts would need a new format, and a second kind of receipt for the changes that the log carries out itself. This holds with keepers of every release.

**Test.** `TestALateTryOfARevocationSparesTheNextTokenOfThatName` and `TestALateTryOfARegionsWeightUndoesNoLaterOne`, in internal/keeper. The first used to send no condition, but such a try is the same as a new request, and must take effect. Also `TestARevocationIsNotCalledSavedWhileATryMayYetArrive`, in internal/cli/adminclient, and `TestOnlyAWriteThatHasAnIDOrAddsNothingIsRepeated`.
`TestALateTryWithNoConditionSparesTheNextTokenOfThatName` shows what is left for a try with no condition, and is expected to fail.

**Cost.** If its keeper dies in the middle, such a command exits with 2, where it used to turn to another. A command of 0.2.0 still repeats these requests.
