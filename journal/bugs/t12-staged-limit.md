# T12: a gate that stopped while a plan's limit was staged lost its part, or took the window over its limit

**Fixed in format 9,** where [a closed account keeps its books](../superseded/closed-accounts.md). The rest of this page is from before that.

A plan of 20,000 tenants gained limits of 100 in 3,599 s while one region's two gates restarted cleanly. Tenants got 80 calls, and then `limit_reached`.
If the same window had had that limit at 1,000 before it was removed, they got 242 to 278.

**Found by** a tester, who restarted gates while the request was in progress.

**The cause.** A large plan's new limit is staged: each tenant is given its account first, with the new terms but with every window closed. A gate derived nothing of a closed window.
So a lowering did not reach its balance, and when it stopped it passed on all the units of the old limit, and no place. Nobody then owed the difference, and nobody derived that place.
A kill did harm too. Gates released what they had withheld for the lowering, though no debtor yet knew of its debt.

**The fix** is in the gates alone. No entry does anything new, and no message has a new field.

- A staged account counts as lately closed, so places are passed on and adopted as for [C30](c30-put-back-after-a-deploy.md). It has not been deleted, so no message can reach the next account with its ID.
  If staging is given up, that still holds for windows that start within four minutes of when it began, which include all that a gate can have opened (`LatelyClosedFor`).
- Such a window loses what a lowering takes, and gains nothing until the limit is in force (`Table.open`). So debts are collected before withheld units are released.
- A gate that stops passes on what had been issued of that window with its places, whether or not that is zero (`Table.Resign`).
- A staged limit that comes into force counts as a raise, since that is when gates gain from it. So they wait for debtors, as in [T10](t10-raise-after-a-lowering.md). Without that, a window of 50 allowed 65.
- No gate draws from a closed window's reserve, and none takes an award while the limit is staged. The adversary found this: debtors drew on a limit that was staged at 4,000, and a window whose limit was never above 1,100 allowed 1,130.

**The tests** are in `staging_test.go`, in `internal/quota/safety`. They stage a limit, give that up, stage it again and put it at another figure, while gates stop, start and die.
`TestALimitThatIsStagedDuringADeployEndsAtItsLimit` wants the exact limit, and `TestALimitThatIsStagedWhileGatesDieAllowsNoMoreThanItselfMore` the bound of [a lowering](q1-lowering.md). Both failed first, as did the adversary's new move, `restage`.
`TestNoStagedBirthOverspendsABucket` found nothing. With real processes, the tester's tenants now get exactly 100 in both cases, and in a window of a day.

**The cost.** A gate that stops sends a message for each staged account, as it would once the limit was in force. A draw that is on its way just as its account is staged is lost.

**What is left.**

- A gate that hears of such a draw only once the limit is in force, from a snapshot or as an heir, cannot tell it from any other. If the limit was put lower than it was staged, the window can then pass the lower figure, as if it had been lowered from the other.
  One case of `TestNothingIsGainedFromALimitThatWasOnlyStaged` is expected to fail. The ledger would have to refuse the draw, which needs a new format.
- If a window was lowered to below what it had spent, and is then staged at a limit that has a reserve, debtors draw on that only once it is in force. By reading, other gates can spend their gains in that moment.
- Once staging has been given up, a window that began over four minutes after it began lacks the parts of gates that then stop. That is what is left of C30.
- A staged bucket lacks the part of a gate that stops, until it has refilled. That is [C31](c31-new-bucket.md).
- Until an upgrade is finished, gates keep to format 7, in which no closed window's place is passed on. So the overspend remains there: a second tester's tenants got up to 370 of 100. In format 8, that tester saw no overspend, and [one small loss](t25-draw-that-crosses-staging.md).
