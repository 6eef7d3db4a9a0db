# Regions come and go

**This stands only in part.** Weights and retiring stand, and [another page](operating-banks.md) says how banks do them. What this page says of rosters and hand-overs is of the second design of quota, whose code is last at e73d2632.

**The decision, which stands.** A region's weight is a part of the roster, and for long windows of a short history. Retiring takes the vote first, and then has the region's gates stop as on SIGTERM.
It never takes a unit from anybody, so it needs no new argument for the bound.

**The problem.** A voter could only be replaced, never removed. A dead region held up bills until each period was written off, and its tenants got `share_empty` for the rest of the month.
Every region was dealt as much of a new limit as any other, so two gates at a small site took a sixth of every limit.

## Weights

| Option | Why not, or why |
|---|---|
| Copy the weights into each account when it is made | No open window could change. But the idle tenants of a plan would keep dealing to a retired region for ever, or a change would write a row for each of a million accounts. Not built. |
| **In the roster** | A roster already changes in two steps, and says who is dealt each window. A change costs one roster and 12 bytes, and nothing while all weights are 1. An account that has learnt its own weights keeps them. |
| For long windows, the old and the new weight in the region's row | An hour, a day and a month can each have opened under other weights, and each new account under others again. Two are too few, and that row is sent every second. Not built. |
| **For long windows, a list of changes** | A window takes the last change that preceded its account or its start, by the rule that a new region already had. The list is kept for 32 days, and so is bounded at 1,000 changes. |

A region of weight 0 is never dealt a usual region's part of a long window, and gets no part of learnt weights unless it has calls. A declared home there is honoured.

We sent 70 calls, 50 ms apart, to a place with two gates, no keeper and weight 0, on loopback. With 100 a second, 600 a minute and 600 a day, only the first call got 429. With a bucket of 20 a second, three did.

## Retiring

The four steps are in `keeper/admin/retire.go`.

- **The vote goes first.** Our first plan was to stop the gates first. But two retirements at once could then both stop their gates, and only one be allowed to finish. The log now refuses the vote that would leave two.
  Of three commands at once on five regions, two finished, in 7 and 9 s, and the third changed nothing. The region's keepers stay as standbys meanwhile, since they are its brokers.
- **Gates hear of it in a proof,** and not from the ledger. A proof is current, so an old copy on a gate's disk cannot stop a gate whose region's name is in use again. It also reaches fronts.
- **The leader removes the keepers,** since the keeper that was asked may be one of them.
- **A silent region's units are put in doubt, and not taken back.** To take back what the log does not know to be spent overspends, and is now a planted bug. To write them off would take a row for each account, and be final.
  `long.Abandon` instead does what a new broker would that heard from nobody, in one row. A gate that returns can still hand over its marks: in the test, all 295 of its unspent units were then spent elsewhere.
- **Homes are cleared in steps** of 400 tenants and accounts, four times a second, as when a plan's home changes. A tenant keeps the name in its record, so its home is back if the name is used again.
- **A name needs `--reuse-name`,** or a script that puts every region's weight would undo a retirement.
- **A restore leaves out retired regions' keepers,** even if the config still lists them. It would otherwise wait for voters that never start.

A place with only gates was retired in 1.8 s on loopback, and a dead region in 18.5 s, of which 15 are the wait for it.

## What we got wrong

The broker's adversary found the first three. Each stranded units, and none overspent.

- The placeholder broker became the witness of the next broker's missing gates, which then waited ten minutes for nobody.
- A gate that had been told `limit_reached` never asked again when the retired region's gate came back with its units.
- Nor did it when that gate had spent nothing, since its hand-over then changes no window's row.
- When a name was used again, gates that were already running stayed out of the roster until some other gate came or went.
- The broker said `limit_reached` without the abandoned units, and the gate, which checks that sum again, turned it back into `share_empty`.

Two judges had to learn the new rules. The broker's allowed a dead region only an even share, and the verifier knew only crashes as a cause of forfeits.

## Two logs that stopped

Both were found by the plot `fewer-voters`, at about one seed in 2,000, and both are fixed. The simulation checked the list of members, and never Raft's own voters. It now does at every change.

- **Raft passed through two voters** (seed 91001868). Of three voters, one was demoted just after a fourth was promoted. Votes move one region at a time, in the order of the members, so the demotion went first.
  One of the two then lost its disk, and the other would not let it copy half of the disks. Now no move takes Raft below the number of voters that are meant (`leavesTooFew`).
- **A removed keeper got a vote** (seed 92000985). The leader works out a change of voters from what is decided, and appended one behind that keeper's demotion and removal.
  Nobody listens to a keeper that is no member, so the next recovery waited for it for ever. This needs no retirement. Now a leader changes no voter while a removal is undecided.

## Seven histories that the broker's judge refused

None overspent. The first five play as described only at the parent of 1e48b8de, since that commit shifted their draws.

| History | Cause | Now |
|---|---|---|
| 5377, 6941, 4809 | The gate heard that its region had no broker, and was cut off before it heard of the next. What it had in hand was written off, and came back with it. | The judge counts that gate as silenced. A test shows that no unit is lost. |
| 4378 | A window ended with a region's units abandoned, and a gate whose clock was 11 s slow was still in it. | The judge goes by how the window ended. |
| 5385 | A witness recorded an abandoned region's spenders with nothing spent, and the gate did not ask again. | That is what 1e48b8de fixed. |
| 4464, 6371 | See below. | Open |

## A return opens a window again

`faults/regions.yaml` cut off a region and retired it. A window said `limit_reached` at 10,792 of 11,000. Then the region returned and handed over 208 units, calls passed again, and the verifier called that broken.
We could have thrown those units away to keep the refusal final, but that only hurts the tenant. Or we could say `share_empty` until the window ends, which is what retiring is meant to stop.
So the docs name the exception, beside a raise and a reopening. The verifier grants it only to a refusal between the retirement and 10 s after the repair, and only if no call was allowed from the refusal until the repair.
It [also asks](../../lab/verify/README.md#which-429-is-right) whether the region can have had that many units of that window.

## What is left

- A gate's latest calls could count twice (history 6371). [That is fixed](../bugs/counted-twice-on-return.md).
- **The judge is stricter than the docs about quick lowerings** (history 4464). A limit went from 2,500 to 100, 1,000 and 100 in one millisecond, and a region died 0.2 s later, having settled only some of those edits.
  Its loss counted under 2,500, which is [the price of a lowering](../superseded/lowerings-hold.md). The judge expects the last settled limit. We left it so, since the same rule judges every other history.
- A keeper that was cut off when it was removed [hears of it only when the cut heals](../bugs/removed-in-a-cut.md).
- Kubernetes starts a retired region's gates again each time that they exit, until the chart is uninstalled.
