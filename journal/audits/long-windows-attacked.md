# One adversary tries both to overspend a long window and to strand it

**Decision.** [Long windows](../superseded/long-windows.md) are tested by one adversary, whose judge holds every call to both promises: a window is never overspent, and
`limit_reached` is never said while a call's worth is left. Each rule of the design also has a model and a planted bug. This stands. The work was done by somebody who had not written the code.

## The problem

The first tests of long windows were the lab's `spendable` and one plot of the simulation. Both passed. But they edit a limit once, call one gate at a time,
and lose no single message, and most of what follows needs one of those.

## How it is tested

| Test | What is real | What it does |
|---|---|---|
| `TestNoHistoryOverspendsOrStrands` | The ledger, its saved rows, nodes and tables | Plays 60 random moves, calms the cluster, and has a client spend everything at one gate. Each history has about a third of 22 kinds of move, so many have no fault that excuses the loss of one unit. |
| `TestAMonthOfDeploys` | The same | Restarts every process each day for 31 days, with scaling, crashes, cuts and edits. Rows, spenders and marks must not grow. |
| The stories and transcripts in `internal/quota/broker` | The same | One history for each bug below, and three that show the messages. |
| `lab/model/broker.pml` | Nothing | Two brokers, two gates, two units and three requests: 512,036 states. Each of ten rules gives a counterexample when it is taken out. |
| `make plant` | Everything | Two bugs are planted in a running cluster. Then 24 rules are taken out of the code in turn, and a test fails for each. |

The judge does not take the log's word for a loss. Units may be written off only for a gate that was killed or silenced, and a region's whole share only if that gate's marks are gone too.
However much is written off then, the tenant may lose only that region's share of the present limit.
Its cap on what one gate may lose is loose, at twice what the gate has spent and a burst. The bar of 10 s of calls is measured only by `spendable`.

With the fixes below, 34,000 histories and 50 months neither overspent nor stranded a window. Six of those histories showed a `RateLimit` header that was too high after 3 quiet minutes.
Three had one of the two causes below. In the other three the judge was wrong: it expected the calls of a shadow limit to outlive their gate. After that, 10,000 more histories passed.

## What was wrong

Eight of these were found by reading, three by random histories, and one on a running cluster. Each has a story that failed first.

| Overspent | Fix |
|---|---|
| After a lowering, a region held back a part of what it had *left*, so it held back less as it spent. Regions that spent at once could each take all that was left. | Every region uses the same fraction of its *share*, which spending does not change (`debt.go`). |
| Units that a gate was granted after a lowering, spent, and died with were set against what the lowering had taken. So each kill added to the new limit. | `Share.LostLately` counts them against the present share. |
| A gate leaves out of its marks the windows that are over. A new broker that was behind took that silence to mean nothing was spent, and granted the window again to a gate with a slow clock. | A request carries the gate's log time, and the broker goes by the latest that it has seen. |
| A broker that was behind granted units of a deleted account, to a gate that knew the ID as a new account's. Then it forgot them. | A deleted account's later windows are not granted. |

| Stranded | Fix |
|---|---|
| A recall was sent once. If it was lost, an idle gate kept its seat, and the last calls of the window got 503. | It is repeated after a heartbeat. |
| Units that were granted to waiting calls were taken for spent. If the calls had given up, nobody recalled those units. | The gate reports on them within 2.5 s. |
| A gate that stopped before it had heard of its number left no hand-over. If its broker stopped too, the region lost all that it held. | A gate that stops always says so on its disk, and its successor hands over for it. |
| A broker that had not yet heard of a reopening, or of a lower cost, said that the window was spent. The gate believed it until the window ended. | An answer carries the broker's log time. One from before the last edit means only `share_empty`. |
| A tenant that joined a plan after a lowering was charged, when a region lost power, with that region's share of the old limit. That could be its whole month. | A lowering from before the tenant joined does not count. |
| A broker whose clock was slow asked for no units until its clock reached the window. | It goes by the log's time too. |
| A gate that was the broker never made way for the keeper while a neighbour could not reach it. With two gates, the neighbour's vote is no majority, so it got 503 for good. | It makes way after a few seconds. |
| After a restore, a tenant that signed up with a monthly limit got `limit_reached` for the rest of the month, even after `limit reopen --all`. | That command also opens the windows of later accounts. |

Two kinds of call never reached the log, so other gates left them out of `RateLimit`: those at a gate whose clock was in a window that had yet to begin, and a shadow limit's first calls after an edge. Both are now reported.

The simulation later found one more, with seed 1012438. Two gates and their keeper had died, and the log heard of one gate's dead incarnation only after its living one.
The broker took the higher number for the later process, so it waited ten minutes for a hand-over that could not come. Meanwhile 153 units were neither spendable nor reported as lost.
A broker now goes only by whether a gate of the same name has reported to it.

## On a running cluster

Five regions, with two gates and two keepers in each, on a busy machine. Each figure is what one tenant got in all, of 100 and of 5,000 a day, after four calls at each gate of the region that was harmed.

| After | Of 100 | Of 5,000 |
|---|---|---|
| The broker is killed and the standby takes over (in 1.2 s); then that one is stopped | 100 | 5,000 |
| Gates with no data folder are restarted in turn, or every node is stopped | 100 | 5,000 |
| Those gates stop while every keeper is dead. Both warn of it. | 88 | 4,587 |
| A gate is the broker, and its neighbour is killed | 99 | 4,998 |
| A gate is the broker, and is killed. `status` and the metric count both limits. | 88 | 4,589 |
| That, and then `limit reopen --all` | 104 | 5,002 |
| A restore, and then `limit reopen`. Eight calls came after the backup. | 108 | 5,010 |

A plan's monthly limit that was lowered from 3,000 to 200 ended at 200. With 10% of packets lost between all regions, limits of 100, 1,000 and 20,000 allowed 100.00% of their sum.

## A loss is recorded with the limit that it was counted under

**Decision.** When gates die with their broker, the region is charged with its share of a *ceiling*, which is any limit that is not below one that a gate may have used. The log records that
ceiling with the loss (`Share.LostUnder`). Under a lower limit, the loss counts first against the difference between the two shares. So the ceiling may be too high at no cost.

At first the ledger kept two figures: the ceiling, which was never too low, and a *peak*, which was never too high. It charged by the first and excused by the second, and the tenant paid the difference. They differed if a limit was lowered
in the 5 s before its window, or if a plan was lowered both before and after the tenant joined it. A power loss could then take all that was left of the window.
The judge had excused any loss after a power cut. Once it capped that at the region's share, 13 of 1,000 histories failed on the old code. With the fix, 55,000 passed.

| Option | Why, or why not |
|---|---|
| Keep one figure, and make it exact, with a list of each plan's lowerings and the time at which each tenant joined. | We began with this. But the bound then rests on the figure never being too high, because a peak that rises excuses an earlier loss. If one entry raises a plan and moves a tenant off it, the tenant has a peak that no gate ever saw. A story showed that the old code then overspent the window. |
| **Record the ceiling with the loss.** | Chosen. A later ceiling cannot excuse an earlier loss, so the bound needs only that the ceiling is not too low. The peak and the time of joining remain only for format 6. |

The price is paid by a tenant whose ceiling was too high, and whose limit is raised after the power loss. It gets none of the dead region's part of that raise, up to the ceiling.

Two more faults were found on the way. While a new broker waited for dead gates, it counted all of the ceiling against a lowered limit, and so allowed nothing for ten minutes.
And a lowering in a window's first 5 s forgot the ceiling of the last window, which is still in use then.

### The new rule is format 7

**Decision.** A cluster keeps the old rule until `tollgate upgrade finish`. At that entry, every copy of the ledger records each old loss with its peak (`ledger/format6.go`).

We first changed format 6 in place, because no release had it. But builds with it were in use. A second reader ran 7cf4992 with limits that had been lowered from 1,000 to 300, cut one region's power, and upgraded.
After a full stop, a tenant got 108 calls in all where 248 were due, since the old loss now counted in full. During a rolling restart, old and new keepers moved different amounts, and their shares never agreed again.

| Option | Why, or why not |
|---|---|
| Refuse format 6, and migrate it like formats 4 and 5 | Every cluster would have to stop, for a rule that few windows ever meet. |
| Send gates a new row for each loss when the format is raised | After a power loss, that is a row for every limit in one entry. |
| **Keep the old rule for format 6, and have each copy convert its own rows** | Chosen. It costs one file, which goes when format 6 does. A test holds it to the digest that 7cf4992 gives for 20,000 moves. |

That reader also played 16,000 histories with small limits and little but edits, moves between plans, edges and power losses. A fifth had reopenings and restores too, and half began in format 6.
Two stranded a window at first, because a loss that was counted in format 6 reached the log just after the raise. The log now passes over such a closing, and the broker counts it again. Then all passed.

## A silent region's units are unreachable, and not forfeited

A region that never returned kept its share, and nothing said so. Now `status` names it, `tollgate quota` shows the units, and an alert fires after five minutes.
We did not count them as forfeited, because that word invites `limit reopen`, which may overspend the window, and after a cut the units come back by themselves.
On a running cluster, a tenant with 100 a day made 4 calls in a region that was then killed. It got 80 more elsewhere, `quota` showed 16 as unreachable, and after `limit reopen` it got those 16.

## What is still wrong

- **A lowered window that is in use can end above its new limit.** No history broke the promise that at most the new limit more is allowed, from 5 s after the change. In virtual time, with limits of 1,000 to a million lowered to under 900:

  | The window's calls | Ended above the new limit | By at most |
  |---|---|---|
  | Began 5 s after the change | None, in `TestAnUnusedWindowEndsAtItsLoweredLimit` | |
  | Began before it. A region gave units away while a third had calls that the log had not heard of. | 1 of 490 | 3 calls of 278 |
  | Began at the very moment of the change, so that gates spent the seats of the old limit | 13 of 600 | 27 calls, on a new limit of 3 |
  | The same, and gates heard of the change a second late | 40 of 600 | 88 calls, on a new limit of 10 |

- **The seat of a gate that dies just before a lowering counts in full against the new limit.** The log closes the gate about 4 s later, and cannot tell that its seat was granted under the old limit.
  With a kill 1 s before the change, 20,000 lowered to 100 allowed 90 calls in all, and a million lowered to 100 allowed no more. `limit reopen` gives the units back.
  To mend it, the broker would have to record the limit under which it granted each mark.
- **On a window of under an hour, an edit misses the part of a gate that has stopped.** [The limits](../../docs/limits.md#editing) has the figures. Each gate derives its own part, and nobody derives that of a gate which has gone.
  A successor could inherit the right to, but it would have to track every predecessor of every open window. Or the log could move the difference to the reserve, but it would need each account's limit at the time of
  each departure, and a plan's edit writes no row for an account. Neither seemed worth its risk to the bound, for a window that ends within the hour.

## What we had wrong

- We expected random histories to need every rule. Five rules could be taken out and 3,000 histories still passed. A gate also refuses calls once all that it knows to be spent reaches the limit, and that hides a small overspend. Those five have stories.
- The first fix for lowerings let a region give away only as much as kept the fraction unchanged. With two units left, it paid a debt two units at a time, and a client waited over 15 s. A region whose gates have nothing in hand now gives all.

## The tests that had used a day

When a day stopped going through holders, their tests took half an hour instead. They are as strict: each of the holder's 26 rules still fails a test when it is taken out. Four of those rules no longer matched
the code, which nothing showed, and now `TestEveryRuleIsInTheCode` does. The planted bugs on reserves and deposits, the audit's attacks on gates, and the simulation's clean restarts had kept their day or hour,
and so no longer reached that code. Each now has a window of under an hour.

We also read `ledger/absence.go` and `ledger/reserve.go` for a way to take a unit twice, under raises, lowerings, unsealed rosters and regions that return twice, and found none.
