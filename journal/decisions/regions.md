# Regions come and go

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

## What is left

- **One seed of 2,000 fresh ones ends with no leader:** `go test ./lab/sim -run TestSeeds -plot fewer-voters -seed 91001868`. Three voters are left after demotions and removals, and the last leader has just come back with an empty disk.
  The other two are current and in touch, yet the keeper that was asked has saved nothing 15 s after the calm. We have not found why.
- **5 of 4,000 fresh histories still fail the broker's judge,** all by refusing and none by overspending. Play one with `go test ./internal/quota/broker -run Retirements -histories 1 -from N`.
  Each retires regions and uses their names again within seconds. In 5377 and 6941, 3 and 19 units are written off for a gate that ran on through its region's retirement and was then cut off.
  In 6371, `limit_reached` comes 31 units early, of 6,000. In 4464 and 5385 it comes with nothing spent, since a retired region counts as having had its share of an earlier, higher limit.
  That is [the price of a lowering](lowerings-hold.md), so those two may be the judge's fault. We did not find the cause of the other three.
- A keeper that was cut off when it was removed never hears of it, and runs on alone until it is stopped.
- Kubernetes starts a retired region's gates again each time that they exit, until the chart is uninstalled.
