# Measuring what a merchant can still spend

**Decision.** `tollgate-lab spendable` plays one fault on each of 28 clusters, and then has every tenant spend all that it can
at one gate, obeying `Retry-After`. It was written from the bars and the public contract, apart from the mechanism that it judges. This stands.

## The problem

The verifier and the adversary check that no window is overspent. A cluster that lost every unit would pass both. Two things hid the losses from
the scenarios as well. Their clients call every gate and ignore `Retry-After`, so they find units that a real client never would. And the lab's gates had no
`drain_delay`, while `tollgate init` writes one second. The lab now writes that delay too.

## Options

| Option | Why, or why not |
|---|---|
| More scenarios for `tollgate-lab run` | Its load is open loop, and is fixed before the run. This client must wait when it is told to, and stop when it is told to. |
| One cluster for all rows, with new tenants for each | A fault leaves old rosters and seats behind, so each row would depend on those before it. In turn the rows take 38 minutes. Ten at once took 7. |
| Wait for midnight, or step the clocks, for a fault at a window's start | Stepping needs a special build. Any second is a multiple of about three lengths between an hour and a day, so the lab takes a length whose window is about to begin. |
| Keep connections open while gates stop | A call on a connection that the gate has closed may or may not have been charged, and "every unit" would need an allowance. So those calls each dial anew, and only rows that kill a gate excuse an unanswered call. |

## The baseline

This is commit cd300e0, with two gates a region and no affinity, from one run on a machine that was shared and at times overloaded.
Each figure is the percent of a daily limit that the worst of 15 tenants got, and then the mean. A dash means that all got 100.

| Row | 100 | 1,000 | 20,000 | 100 raised to 1,000 | Tenants of 135 that got too little |
|---|---|---|---|---|---|
| `healthy` | - | - | - | - | 5 |
| `rolling` | 29 / 65 | 20 / 79 | - | 3 / 6 | 72 |
| `scale` | - | - | - | 10 / 10 | 45 |
| `region-stops` | 80 / 92 | 57 / 90 | - | 80 / 81 | 68 |
| `ctrl-c` | 20 / 67 | 20 / 64 | - | 2 / 6 | 76 |
| `sigterm-all` | 0 / 4 | 0 / 4 | 60 / 86 | 0 / 0.4 | 125 |
| `sigterm-keepers-first` | 0 / 4 | 0 / 4 | 65 / 87 | 0 / 0.4 | 125 |
| `sigterm-shuffled` | 10 / 66 | 10 / 62 | - | 4 / 6 | 77 |
| `damaged-copy` | 49 / 92 | 80 / 96 | - | 80 / 82 | 60 |
| `stopped-at-edge`, `killed-at-edge` | 0 / 0 | 0 / 0 | 95 / 95 | 0 / 0 | 135 |
| `cuts` | 92 / 99 | 84 / 97 | - | 97 / 99.7 | 16 |
| `silent-region`, `keeper-stops`, `keeper-dies` | - | - | - | - | 5 |
| `keeper-pauses` | 81 / 99 | - | - | - | 6 |
| `keepers-die` | 86 / 99 | 91 / 99 | - | - | 6 |
| `kill-30` | 0 / 12 | 0 / 12 | 59 / 84 | 0 / 1 | 110 |
| `crash-loop` | 53 / 88 | 26 / 87 | 91 / 98 | 88 / 90 | 59 |
| `kill-all-gates` | 0 / 4 | 0 / 4 | 64 / 88 | 0 / 0.4 | 121 |
| `gate-pauses` | 94 / 99.6 | 75 / 98 | 99 / 99.9 | - | 3 |
| `power-cut` | 49 / 81 | 58 / 81 | 70 / 97 | 77 / 80 | 3 |
| `reopen` (there was no such command) | 0 / 4 | 0 / 4 | 60 / 86 | 0 / 0.4 | 125 |

- No limit that was left alone or raised was overspent. After any clean restart, an unused 100 lowered to 10 allowed 23 to 28, which is where the test stops asking.
- With no fault, five tenants whose 20,000 was lowered to 2,000 ended a call or so short. One whose 1,000 was lowered to 100 was allowed 102 more.
- A region that was cut off at a window's start refused the first call of all 120 idle tenants. One that was dead refused the 80 whose limits have no reserve. Windows of a minute did the same.
- While a region was cut off, idle tenants were told `limit_reached` with that region's part still to come.
- Three minutes after a rolling restart, `RateLimit` was wrong in 364 of 675 answers.
- A keeper's stop or death refused no call.
- With one gate a region, `rolling`, `scale` and `damaged-copy` lost nothing of a limit that was not edited. With 120,000 more limits, affinity and 10,000 calls
  a second, `region-stops` left 66 of 100 at worst, and `cut-at-edge` 70.
- At a fiftieth of full size, `plans-long` made 19,100 decisions a CPU-second beside 19,700 for `plans`. Both ran at once on an overloaded machine.
  In `plans-long-keeper`, no region answered over 0.02% of its calls late in the 3 s after a keeper's death.

## What we had wrong

- We expected a dead region to take at most 3% of 20,000, as the docs said. A tenant that had sent 500 calls at once, 20 s earlier, lost 30%. We think that
  the burst was taken for a rate, and 3 s of that rate were drawn. The bar stays at 3%.
- The first judge called `limit_reached` untrue whenever a later call was allowed. That blamed gates for saying it once a lowered limit had all been spent,
  while another gate still had units of the old one. The answer was true, and the surplus has a bar of its own.
- `cut-at-edge` once passed on the old code, with 120,000 limits. Creating them had probably taken so long that the cut came after the window's start.
  A row now allows more time for that, and is not played if its fault would be late. It then refused all 120 first calls, as it should.
