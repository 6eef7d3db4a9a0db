# W7 and R4: a reopening is a grant, and keeps what was known to be spent

**Decision.** `limit reopen` raises one window by an amount that is shown. This stands. It cannot be made safe, since forfeited units are exactly those that nobody can show to be unspent.

**How it showed.** After a reopening, 108 calls of 100 were allowed, and nothing said so (W7). After a leap of 30 days and a put-back, a day that was known to be spent was given again (R4).

**Cause.** A reopening erased the loss. And an account has room for two windows, so the wrong day replaced the true one.

**Fix.** The loss stays, and `Share.Grant` adds as much. `Division.Granted` is added to the limit in `tollgate quota` and `RateLimit-Policy`, and the audit trail has the sum. A window that a restore closed is granted
its limit less what was known to be spent, so it may show nearly twice its usual limit. A lowering shrinks a grant in proportion. After a leap, an account's row of terms keeps what was spent of the window that the log left.

`reopen --all` also listed the accounts before it had the log reopen new ones, so one that was made in between stayed closed. It now lists them after. That was found by reading, and has no test.

**Tests.** The judge used to excuse any overspend after a reopening. It now holds the window to its limit and the grants that the log has shown. `TestAReopeningIsAGrantThatRaisesOneWindow` and
`TestAReopeningAfterAPutBackKeepsWhatWasSpentOfTheTrueDay` failed first.

**What `spendable` found in the fix.** After a reopening and then a lowering, the loss shrank to nothing and the grant did not, so a limit of 10 allowed 20. A loss now costs at least the grant that replaced it
(`TestAGrantShrinksWithALoweredLimit`).

**Cost.** New fields in format 8. Until `upgrade finish`, a reopening works as before and shows no grant.
