# One `limit reopen --from-zero` granted the limit twice

**Fixed.** A reopening has an id and a receipt, and the command's client repeats only the writes that it knows to be safe.

**How it showed.** The keeper stalled after it had saved the reopening. The command turned to the next keeper, and exited with 0. A limit of 100 then allowed 200 more.

| Option | Result |
|---|---|
| Send it once ([the first fix](t2-reopened-twice.md)). | Nothing is granted twice. But the command ends with 2, and the operator cannot finish `--all` without granting some windows again. It stays for format 8, which has no receipts. |
| A receipt for each entry of 1,000 accounts. | Wrong: a second keeper divides the accounts differently if a limit has been made meanwhile. |
| A receipt for each account. | Right, but 2,000 cold reads in each entry. |
| **One receipt, with the index of the first step.** | A window that counts from zero is an account made anew, so the store skips those made since that index. One read for each entry. |

**The other writes.** `adminclient.mayRepeat` lists those that may be sent again, and any other is sent once.
`Apply`, `Undo` and `Import` have ids. A token's name refuses a second `CreateToken` or `RevokeToken`. The changes of members, `Vouch`, `ConfirmTime`, `RaiseFormat` and `WriteOffUsage` each name a state to reach.

**Tests.** `TestAReopeningGrantsEachWindowOnceHoweverItsStepsAreRepeated`, `TestAReopeningFromZeroIsFinishedAtAnotherKeeperUnderTheSameID` and `TestOnlyAWriteThatHasAnIDOrAddsNothingIsRepeated`.
