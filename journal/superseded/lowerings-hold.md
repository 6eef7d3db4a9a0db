# A lowering counts all that a lost gate may have spent

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: from 5 s after a lowering no call passes the new limit, whether gates are silent or dead. The tenant pays for that with refusals. This stands** (`long/settling.go`, `broker/settling.go`, `custody/pledge.go`).

## The problem

[Q1](../bugs/q1-lowering.md) proves that "never above the new limit" and "a crash costs only the dead gate's part of the new limit" exclude each other. We had kept the second. But an allowed call cannot be taken back.

| Story | Ended at | Now |
|---|---|---|
| A day's 1,000 is lowered to 500, while a region that spent 150 is cut off | over 500 | 450, and 500 once it is back |
| The same, after a region that spent 200 has lost power | over 500 | 500 |
| Half an hour's 100 is lowered to 40, after a gate that spent 40 was killed | 60 | 40 |
| Ten seconds' 100 is lowered to 70, after a gate that spent 50 has gone | 85 | 70 |
| A shadow of 200 is enforced, while a gate that counted 150 is silent | 250 | at most 200 |
| **The price:** a day's 1,000 is lowered to 500, after the usual region lost power with 419 unspent | at least 215 | 81 |
| The same, lowered to 100 | at least 49 | the 12 that were spent |

## Long windows

| Option | Result |
|---|---|
| Count every loss in full, and change nothing else | Not built. The log charges a crash by the window's highest limit, so a power loss a week after a lowering would take all of the new limit ([W4](../bugs/w4-w9-w10-debts.md)). |
| Hold back for a region while it is silent, by a timer | Not built. A keeper's first entry ends the silence before its broker has reported. |
| Each region confirms each window | Not built. A plan's lowering would write a row for each tenant in each region. |
| Each region confirms the last lowering that it has settled, with one number for all accounts | Chosen. |

It replaces the broker's word of the limit that it lends under, the bound on what it lends unheard, and the spreading of losses. Format 8 keeps all three (`long/format8.go`, `broker/format8.go`). A lowering costs one more entry for each region.

The judge of every history of package broker now holds each call to the new limit, which it used to do only with no faults. Each adversary passed that with `-from 500000 -histories 1200`.

## Short windows

The [pledge](pledges.md) now covers dead gates, windows of 5 to 10 s, and enforced shadows. We took that to leave no use for withholding a part of all received units at each lowering, and removed it.
**That was a wrong guess.** Before debtors had collected, 1,000 lowered to 100 allowed 172 to 206 more calls on real processes. That is within the promised 5 s, but worse than 0.1.0.
So gates withhold again (`withholdUnasked`), and `TestCallsJustAfterALoweringGetAtMostTheNewLimit` holds them to it. The notes below are from while they did not.

- **Our first version overspent in 6 of 500 fresh histories,** though it passed the usual 100. The withholding had also caught units from a sender that had not heard of the lowering. All of those are now withheld.
- **The code from before failed 1 of those 500.** A gate that is stopping is asked by no debtor, so its hand-over is now withheld too.
- **To send withheld units to the gatherer while a gate is only silent** held a raise for too long in 3 of 125 deploys, since each move begins the wait again.
- **To treat every partial raise as a lowering** held one through a whole deploy, because a stopping gate looks silent. It now counts only if a gate is dead, or has been silent for 5 s.
- **That missed a debtor which goes within 5 s before the raise, or just after it.** A window that had spent 2,500 ended at 4,450 of 3,000, in all 12 cases of the test. A gatherer that holds its gains knows of the debt without the log, so it now pledges while a gate is missing and the reserve has units.

We did not build one mechanism for all edits, in which units name the terms that issued them. Pins, tolls and caps decide how shares are derived, and format 8 still needs the first two.

## Until the upgrade is finished

We first kept only the log's half of format 8's rules. That broke two of its release's promises, in a cluster whose nodes were all new:

| Story, in format 8 | Its release promises | With only the log's half | Now |
|---|---|---|---|
| Ten seconds' 200 is lowered to 20, with two of four gates gone | At most 20 more | 40 | Kept |
| A day's 1,000 is lowered to 100 while the usual region is down | At least 37 more | 0 | Kept |
| 1,000,000 is lowered to 400 as a gate dies with a seat of 500 | 399 more | 0 | Kept |

No test had noticed, because those stories ran only in format 9. The gates' and brokers' halves are back, in about 200 lines that go when format 8 does.
A new gatherer pledges for a dead gate in format 8 too, so the price of a short window's lowering applies from the first new gate.

## What is left

- A long window's lowering did not hold if the log fell silent just after it. [That is fixed](../bugs/long-edits-amid-faults.md).
- A long shadow that is enforced has [a page of its own](enforced-shadows.md).
- Windows of under 5 s collect no debts. Nearly all of them end before the promise begins. That comes from reading.

## Each kind of edit

This was true of 0.2.0.

| You | And then |
|---|---|
| Add a limit, or raise one | The new units can be spent as soon as the change reaches a region. In a window of an hour or more, a region tells the log before it goes beyond its old share, so a call may need one retry. If a gate has stopped or died during a window of under an hour, that window's raise waits in the reserve, so a call may need one retry. |
| Undo a part of a lowering, in a window of under an hour | What was spent above the lowered limit counts against the raise. If the window was used up, the gates settle that first, and calls may get `share_empty` for about 5 s. That can last longer during a deploy, and after a kill [a part of the raise is lost](../../docs/known-issues.md). |
| Enforce a shadow limit, in a window of under an hour | What it has counted stays spent. A shadow needs no units, so the gates first settle what each has counted. If the window has no [reserve](../../docs/quota.md) left, as for any limit of up to about a thousand calls, its calls get `share_empty` meanwhile: for about 1.5 s, or 5 s just after a burst. |
| Lower a limit | The new limit holds for every window that starts 2 s or more after the change is acknowledged. |
| Lower it during a window of under an hour | Each gate's part shrinks at once. From 5 s after the change, no call is allowed that takes the window above the new limit, even if gates are stopped, paused, cut off or killed. [Faults have a price](../../docs/limits.md#lowering-a-limit-during-a-fault). |
| Lower it during a window of an hour or more | From 5 s after the change, no call is allowed that takes the window above the new limit. A window that had no call and no fault until then ends at exactly the new limit. [Faults have a price](../../docs/limits.md#lowering-a-limit-during-a-fault). |
| Change a cost | The new cost is charged at once. For about 3 s, and for the rest of any window that is then open, a region may hold too few units for one whole call, so a few more calls get `share_empty`. |
| Change a cost in a plan | The same, but it lasts until the tenant's shares next move. If a window holds fewer than about ten calls, put the plan's limit under a new name. |

**On a window of over 10 s, a raise can be spent in full,** whatever gates have died or stopped. After a rolling restart, 100 raised to 1,000 allows 1,000 (`tollgate-lab spendable --window 30m rolling`).
[The known issues](../../docs/known-issues.md) have the raises that still fall short.

## Each fault during a lowering

This was true of 0.2.0.

Until an upgrade from 0.1.0 is finished, a window that is lowered during a fault may allow up to the new limit more.

For a window of an hour or more:

- **While a region is silent,** the others hold back its share of the old limit, and calls that need those units get `share_empty`. If you lower 1,000 to 500 while a region with 200 is cut off, the others allow 300 until it returns.
- **What a crash has forfeited counts in full,** if it came before the change or within about a second after it. If a killed gate had 500 in hand and you lower 1,000,000 to 400, the tenant gets nothing more.
- **If you enforce a shadow limit, it allows nothing** while a gate is silent, or if one died in this window while it was a shadow. That gate may have counted any number of calls.
- `tollgate limit reopen` makes up for all three. After a crash, run it before you enforce.
- A gate that hears no broker for 1 s gives up its units of a lowered or enforced window, and answers 503.

For a window of under an hour:

- **The other gates hold back what a dead or silent one can have spent.** Say that six gates share 600, one is silent, and you lower the limit to 480. That gate can have spent 100, so the others allow 380.
  What it had not spent is released about 5 s after it returns. The same applies to a gate that dies, falls silent or begins to stop within 15 s after the change.
- **If you enforce a shadow limit then,** they hold back everything, since that gate may have counted any number of calls.
- **While a region's gates are stopped,** a lowering of any such limit sends all the units that they left to another region at once. When they start again, their first calls may need a retry.
