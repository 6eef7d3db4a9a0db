# C30: a limit that is put back in a later window lacked the parts of gates that stopped meanwhile

**Fixed in format 9,** where [a closed account keeps its books](../superseded/closed-accounts.md). The rest of this page is from before that.

In [the eighth audit](../audits/audit-8.md), a limit of 200 in ten minutes was replaced 7 s before a window began. The gates of three regions then restarted cleanly, and the limit was put back 22 s into that window. It said `limit_reached` at 80.

**Found by** [the eighth audit](../audits/audit-8.md).

**The cause.** A deleted limit's account is kept for a while (`Ledger.Delete`). Gates do not open its later windows, so one that stopped handed nothing of those over (`Table.Resign`).
Putting the limit back revives the account, and the window is dealt by the roster at its start, which lists the gates that have gone. No limit was overspent.

**The fix.** If the window starts within four minutes of the deletion, a gate that stops passes on its place, with nothing issued. So does its successor, and an heir adopts such a window too (`Table.dealForClosed`).
A later window can outlast the account, and a late message about it would reach the next account with that ID.

**The tests.** `TestALimitThatIsPutBackInALaterWindowAfterADeployIsWhole` failed first. `TestALimitThatIsPutBackIsWholeHoweverTheGatesStopped` fails without the adoption.
The adversary has a new move, `revive`, and none of 12,000 histories overspent, with the pin that is described below. It did find each of these mistakes:

| Mistake | Histories of 1,500 that overspend |
|---|---|
| The gate still derives the place that it has passed on. | 164 |
| It passes on, as unissued, a window that it had opened. | 73 |
| Any closed window is pinned at zero. | 65 |
| Places of any closed window are passed on. | 17 |

**The cost.** A gate that stops sends a message for each such window. That is no more than it sent before the deletion, but it counts against the room for deposits ([K17](k17-deposits.md)) for four minutes longer. No message or row has a new field, and format 7 is computed as before.

**What is left.** A later window still lacks the parts of gates that stopped in it. `TestALimitThatIsPutBackLongAfterItsDeletionIsWhole` is expected to fail, and so is one case of `TestALimitThatIsPutBackJustAsAGateStopsIsWhole`.
A fix was built: the ledger took the old limit for zero there, and so pinned the window at zero if a gate had gone. That passed this test, and missed only a gate that stopped just as the limit came back.
It was taken out, because it changes what an entry of format 8 does to the ledger, and so needs a new format. It also rests on the log's time lagging by less than four minutes.
A gate that opened the window before it heard of the deletion used to pass on its units and not its place. [T12](t12-staged-limit.md) fixed that.

**A second reader** took the pin out, and none of 2,000 histories of `revive` overspends without it. It read the hand-over beside a gate that lacks this fix, which can only drop a place.
`TestASpentWindowThatALateDeletionClosesIsNotDealtAgain` deletes a spent window's limit while the log's time lags, with and without a debt, and overspends if the debt is not passed on.
With a lag of ten minutes and a lowering it found [Q20](q20-lagging-lowering.md), which shows without this fix too.
