# A lowering counts all that a lost gate may have spent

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

The [pledge](pledges.md) now covers dead gates, windows of 5 to 10 s, and enforced shadows. That left no use for withholding a part of all received units at each lowering, so only format 8 keeps that (`grant/format8.go`).
Calls can therefore spend a little more in the first second, before debtors have collected.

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

- A long shadow that is enforced has [a page of its own](enforced-shadows.md).
- Windows of under 5 s collect no debts. Nearly all of them end before the promise begins. That comes from reading.
