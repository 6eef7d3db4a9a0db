# W7 and R4: a reopening is a grant, and keeps what was known to be spent

**Decision.** `limit reopen` raises one window by an amount that is shown. This stands. It cannot be made safe, since forfeited units are exactly those that nobody can show to be unspent.

**Found by** the outside readers of bea300c (R4). W7 was already known, and who first found it was not recorded.

**How it showed.** After a reopening, 108 calls of 100 were allowed, and nothing said so (W7). After a leap of 30 days and a put-back, a day that was known to be spent was given again (R4).

**Cause.** A reopening erased the loss. And an account has room for two windows, so the wrong day replaced the true one.

**Fix.** The loss stays, and `Share.Grant` adds as much. `Division.Granted` is added to the limit in `tollgate quota` and `RateLimit-Policy`, and the audit trail has the sum. A window that a restore closed is granted
its limit less what was known to be spent, so it may show nearly twice its usual limit. A lowering shrinks a grant in proportion. After a leap, an account's row of terms keeps what was spent of the window that the log left.

`reopen --all` also listed the accounts before it had the log reopen new ones, so one that was made in between stayed closed. It now lists them after. `TestReopeningAllMissesNoLimitThatIsMadeMeanwhile` fails with the old order, and also if the keeper does not wait for its own record to catch up.

**Tests.** The judge used to excuse any overspend after a reopening. It now holds the window to its limit and the grants that the log has shown. `TestAReopeningIsAGrantThatRaisesOneWindow` and
`TestAReopeningAfterAPutBackKeepsWhatWasSpentOfTheTrueDay` failed first.

**What `spendable` found in the fix.** After a reopening and then a lowering, the loss shrank to nothing and the grant did not, so a limit of 10 allowed 20. A loss now costs at least the grant that replaced it
(`TestAGrantShrinksWithALoweredLimit`).

**Cost.** New fields in format 8. Until `upgrade finish`, a reopening works as before and shows no grant.

**A second reader** broke this in five ways, each now mended with a test in `broker/grant_test.go` that failed first.

- A reopening of a silent region under a lowered limit erased all of its doubt, so a later raise gave those units back unseen. It now takes from the doubt only what it grants.
- What was taken from a silent region was shown only up to the limit, so repeated reopenings allowed more than they showed. It is now shown in full, and a lowering does not shrink that part.
- A doubt was granted again if its region then fell silent, which gave back what was known to be spent. A reopening now grants no more than the window's losses less all of its grants.
- A second `--from-zero` under a lowered limit showed the first grant at its shrunken size.
- After a raise, a reopening and a lowering, the next reopening granted too little (`Long.raiseGrant`).

The judge took the ledger's word for the size of a grant, so it could not see the third. It now also checks that a reopening leaves no more than the limit less what was known to be spent.
`TestNoHistoryOfReopeningsPassesWhatWasGranted` is a new adversary, which also raises the format from 7 among doubts and lowerings.

**Not a bug.** If a reopened region with units in doubt then falls silent, a tenant that has used everything gets `share_empty` and not `limit_reached`. That is the right answer, since a late hand-over can still bring those units.
`TestAReopenedRegionThatFallsSilentWithUnitsInDoubtIsNotCalledSpent` shows that it does.

**No header showed the grant, which is fixed.** The table worked it out, and the tests stopped there, but the gate wrote the policy's limit. It now adds the grant. `TestAnAnswerShowsWhatAnOperatorHasGranted` failed first. A second reader saw `q=1020` on real processes, after a grant of 20 on a limit of 1,000.
