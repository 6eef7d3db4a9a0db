# Random histories

**The recorder plays random histories of edits through real keepers, gates and fronts. It, the verifier and the simulation hold each allow to the limit that then held. Both stand.**

## The problem

Every test passed on b16d4dae, where one ordinary edit could crash every gate (CO1), let an enforced shadow pass its limit (MO2), or charge a front's waiting calls twice (RC1).
The tests followed stories that somebody had thought of, mostly in simulators that have no real store or gate. The verifier and the simulation also went by the highest limit that a window had ever had, and left a shadow's allows out.

## What a history is

A history is a new tenant with two plans and an issuer of its own. It meets seven edits or undos amid bursts of calls, and then one client spends what is left of its windows.
Calls go by HTTP, the batch stream, Envoy's protocol, the gate's proxy and a real HAProxy. Meanwhile one node after another restarts cleanly.

Edits are drawn by walking the API's description of a `Change`. A table says only how often to set each field, and to what. `TestEveryFieldOfAChangeIsDrawn` fails until a new field has its row.
Three messages in four revise the last one of their type, since only such an edit meets what an earlier one left behind.

The judge keeps a book for each count that outlives edits. It checks that no node exits, that each allow fits its window or bucket, that `limit_reached` comes only when every unit has been spent once,
that a client which retries gets what is left, that every gate and listener gives the same answer, and that an undo brings back the limits.

```sh
go run ./lab/recorder -faults histories -fronts 1 -seed 3 -lanes 100 -for 10m -out /tmp/record.jsonl
go run ./lab/recorder -faults histories -fronts 1 -seed 13 -history 10 -for 0 -out /tmp/record.jsonl   # one history, in every lane
```

`make test` plays the first 60 histories of seed 1. It leaves out the checks that demand a timely answer. Two open bugs have checks of their own, which are printed as known:

- [The rest of RC4](../bugs/rc4-shadows-dropped-counts.md). A shadow's allow may be counted late, never or twice, if its region had a restart, a 503 or a slow allow just then.
- The rest of C20. An allow may spend a raise that has been sent, and name the version before it.

## What it finds on b16d4dae

These are nine runs of 24 lanes and up to 60 s, three at a time on four cores. A run ends at a crash.

| Seed | Histories begun | Gates crashed (CO1) | An enforced shadow was passed | `limit_reached` came early |
|---|---|---|---|---|
| 1 | 80 | yes | yes | yes |
| 2, 3, 11, 22, 23 | 24 to 87 | yes | | |
| 12 | 89 | | yes | yes |
| 13 | 90 | | yes | yes |
| 21 | 36 | yes | yes, for a subject | |

- **CO1.** Each of the seven crashes was `negative shift amount`.
- **MO2.** In history 69 of seed 12, a daily shadow allowed 399 calls and was enforced at 400. One region allowed 15 more within the next second. Six replays of that history did not repeat it, since the burst must overlap the edit. Seed 13 passed three long shadows that had counted more than their own limit, the worst at 1,161 of 900.
- **RC1.** In history 10 of seed 13, an hourly limit of 60 was edited while a burst waited at a front. `limit_reached` came with at most 16 spent. Six replays of six repeated it.

The 60 histories of `make test` failed there too, in the one run that was tried, but only by an early `limit_reached`. They do not replace a long run.

## What it found since

| Build | Histories | Calls | Restarts | Result |
|---|---|---|---|---|
| CO1 and MO2 fixed | 233 | 305,649 | 3 | RC1's early `limit_reached`. A shadow of 150 a second, enforced at 4, let that second reach 12. |
| RC1 fixed too | 402 | 503,586 | 10 | All held, though short shadows could still be passed. |
| Short shadows fixed too | 1,111 | 1,261,057 | 18 | All held. |
| The same, frozen for half of the time | 211 | 254,306 | 6 | All held. |
| One gate and a front in each region (seed 4) | 731 | 868,409 | 20 | The rest of RC4, with only a clean restart. In history 488 a front allowed 1,655 calls on a shadow just after its gate started. Enforced a second later, the month ended at 2,776 of 1,500. |
| Nine gates in one region (seed 5) | 555 | 600,683 | 20 | H3, which was new, and C20: 5 calls of 4, as the limit became a shadow of 150. |
| The harsh network, and standbys (seed 6) | 1,006 | 1,068,380 | 16 | All held. |
| Across the end of an hour (seed 1) | 290 | 348,546 | 10 | All held. |
| 25a587ce (seed 8) | 1,053 | 950,486 | 13 | All held. |

So a window of seconds seldom meets its own enforcing here. The simulation is the better check of that.

## The verifier and the simulation

Both now add up all of a window's allows, a shadow's included, at each allow under an enforced limit. A lowering has 5 s to take hold, and an enforcing has none.

| Check | b16d4dae | Only long shadows fixed | Short ones too |
|---|---|---|---|
| The plot `shadows` of `lab/sim` | 22 of 100 seeds fail | 11 of 230 | 0 of 2,300 |
| The scenario `faults/shadow-limits.yaml` | "Bounded" is broken 230 times | Not run | It holds |

## What failed on the way

- **More lanes found less.** With 100 lanes CO1 came within seconds, and the run then spent two minutes on dead gates, and reported 396 clients that got no units. A run now ends at a crash. The other two bugs showed with 24 lanes.
- **The first run blamed 24,856 allows** for naming the wrong limit. The recorder had read a window's length as its size.
- **One run never ended.** A bucket with a wait held the last client to four calls a second, so its window never filled. That client now stops after 35 s.
- **A second model of plans and undos** was not built. The judge asks a keeper for the tenant's limits after each edit, and holds the gates to those. So it cannot see a keeper that resolves a plan wrongly, which the verifier can.

## What it leaves out

It has no kills, pauses or cuts, no bills, sessions or anonymous calls, no rule for all tenants, and no plan with two tenants. It does not judge a bucket's refusals, or those of a tenant's window of up to 10 s. A call that got a 503 or no answer counts as perhaps charged.
