# Paying for subjects with no hop

**Once a region counts over 30,000 subjects a second, its gates pay for any regional subject that is below half of its limit, and tell the bank once a beat.** It stands. The rules are in `internal/bank/allowances.go`.
It moved the cliff from under 200,000 calls a second to over 600,000. **The bar on cost is still missed:** such a call takes 3.5 times the CPU of a plain one, where the bar is 2.

## The problem

Every call with a limit for a subject hopped, and [that swamped the bank](../measurements/subjects-on-banks.md). In a profile the tables were 16% of the gates' CPU, and no other function was over 3%. The rest was the hop itself.
So a cheaper hop could not reach the bar. Nor would a float for each busy subject help, since most addresses and users call once.

## The design

The bank already let a subject spend a *slack* that its backups had not heard of. Now the gates divide another one, for every subject at once, with no row of their own: subjects share 65,536 slots by a hash.
The bank closes a subject's slot at half of its limit, and sells its last slack only once every gate has answered that. So the bound holds, and a whole limit still passes at once.

| It costs | |
|---|---|
| `RateLimit` | A gate does not know what an open subject has spent, so it can be too high by half of the limit. That is why a quiet region does not do this. |
| A gate's death | Every subject owes a slack, as after a bank's crash. A bank's crash costs two. |
| Code | About 500 lines |

A gate also repeats the bank's `limit_reached` for 50 ms, once it has had four in a row for a subject. In simulation, under 50 of a flood's 1,000 calls then hop.

## Figures

These are of 561097c4 and 37948ffa, in turn, three times each, on 32 cores that ran nothing else. Other work lies between those commits too.
Each run is `subjects-plain.yaml` or `subjects-pause.yaml` with no faults, at 200,000 calls a second on two gates, for 13 s. Every call has three subjects, and most addresses and users are new, so the tables were growing throughout.

| Cores | Before | After |
|---|---|---|
| Plain calls: both gates | 0.36, 0.48, 0.39 | 0.37, 0.40, 0.42 |
| With subjects: both gates | 2.88, 3.08, 2.89 | 1.34, 1.37, 1.45 |
| With subjects: the keeper, which takes 0.06 for plain calls | 0.93, 0.83, 0.94 | 0.28, 0.28, 0.28 |
| Calls that got 503, of 2.6M | 870,000, 1,088,000, 856,000 | 1,400, 9,100, 5,200, nearly all in the first second |
| p99, warm, where plain calls have 1.8 to 2.2 ms | late | 3.4, 3.5, 3.7 ms |

`subjects.yaml` had one run of each. These are thousands a second.

| Offered | 100 | 200 | 300 | 400 | 600 | 900 |
|---|---|---|---|---|---|---|
| Allowed before | 100 | 163 to 172 | 137 to 145 | 100 to 134 | 63 to 111 | 0 to 88 |
| Allowed after | 100 | 200 | 300 | 400 | 600 | 377 to 868 |

At 900,000 it still falls off, and we have not traced why. It is whole again in the next second.
With each of three gates paused for 300 ms in turn, at 75,000 a second on three busy cores, one call got 503, where 26,000 had.

We did not time the smaller changes by themselves: fetching rows ahead, reading a table for its tidying once in 10 s and not at every flush, and not looking a debt up again to send it. On the hop's path they were within the noise of a busy machine.

## What is left

By a profile on a busy machine, the bank takes 20% of the gates' CPU to count chits, its backup 15%, and paying at the gates about 4%. The keeper spends 370 ns on each debt.
Most of that is misses of the cache and the growth of tables, three times over for each subject. Backups that only kept a log until they took over would save most of two of those.

## Wrong guesses

- **We gave permits from the bank's tick.** A flood of hops made that late by 0.8 and 3.6 s, so a cold start at four times what hops can carry took 4 s to settle. Any message now does it, and the same start took 1.3 and 0.3 s.
- **We took a gate's clock to say when it had given up a permit.** A cut stops that clock at the horizon, so a region that had lost nothing was charged a crash. The gate now says so itself.
