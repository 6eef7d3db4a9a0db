# Aiming the simulation

**Decision, which stands.** Besides random faults, the simulation follows *plots*, which aim each fault at the moment when it can do most harm. We show that it can fail by taking one rule of safety at a time out of the code.
The part on escrow is about [the first design of quota](../superseded/escrow.md), and [quota-safety](../superseded/quota-safety.md) does the same for the second.

**Problem.** `lab/sim` passed 102,000 seeds of random faults. That says little until the simulation
is shown to fail, so we took one rule at a time out of the replica. Six such mutants passed 4,000
seeds. Each needs four or five things to happen in order, some within one round trip.

## Plots

More seeds would not close that gap, so a run now follows a *plot*, and the plots take turns by seed.
A plot is a plain function that drives the world: "wait until someone campaigns, then cut it off".

| Plot | What happens |
|---|---|
| `storm` | The random faults, draw for draw as before, so that its old seeds still play the same run. |
| `members` | A storm in which keepers are added, promoted and removed, the same ones again and again. |
| `quota` | A storm over the quota ledger and the gates' balances and holders. Limits are edited, calls move, and gates stop, die and step their clocks. |
| `ambush` | A crash, a lost disk or a one-way cut just after a campaign, a vote, an install or a recovery. |
| `last-holder` | Committed entries are left on one disk, and the other four are tempted to go on without it. |
| `forgotten-term` | A winner and one of its voters lose their disks, and the old leader asks for the same term. |
| `late-commit` | An entry commits on the word of a keeper that has since lost it. Then the leader loses it too. |
| `gone-for-good` | Voters die just after reporting, and an operator vouches for the rest. |
| `limit-returns` | A limit is deleted, and a lower one is put in its place. |
| `lost-majority` | Three or four disks are emptied. All must wait and say so, through restarts, until an operator vouches. |
| `narrow-lanes` | Bulk lanes have room for twice the log, and stall or break. No keeper may go 5 s without saving. |
| `heirs` | Gates restart cleanly, which must lose no unit. Then they come and go and lose their links under a flood, and then `quota` follows. |
| `outage` | The log stalls, and then every keeper is down for over a minute. No change may be sealed inside a gate's horizon. |

## Mutants of the replica

| Taken out | Before, of 4,000 | After, of 100 | Plot | What the judge saw |
|---|---|---|---|---|
| The floor on candidates' logs | 0 | **10** | `last-holder` | Two histories |
| The new term (`term` for `term + 1`) | 0 | **100** | `forgotten-term` | Two leaders of one term |
| Forgetting reports when a peer restarts | 0 | **12** | `late-commit` | The holder's log parts from the rest, and it never serves again |
| Hearing from all (any two will do) | 2 | **26** | `last-holder` | Two histories |
| Holding a campaign until its term is durable | 0 | **100** | `ambush` | A vote asked for that the disk does not back |
| Holding writes while a snapshot is installed | 0 | **23** | `ambush` | A commit index that went back at a restart |
| Confirming before leaving a joint configuration | 0 | **0** of 200 | `members` | Missed |

The fifth and sixth are caught by new checks on the disk, and not by a broken promise. Each turns a crash into
a lost disk, and the restart rule is built to survive two of those. That is also why the storm never noticed.

We believe that the last cannot be caught. The append that carries the leaving entry also carries a
commit index past the joining one, and a follower makes both durable in one write. The check stays,
since the proof should not rest on how writes happen to be grouped.

## Mutants of escrow

This section is about quota's first design. [quota-safety](../superseded/quota-safety.md) has the second's.

| Mutant | Caught |
|---|---|
| A holder takes another run's shares for its own | 23 of 24 |
| A gate takes a repeated grant | 17 of 24 |
| A holder forgets what it lent when a snapshot is installed | 4 of 120 |
| A holder lends while a lowered window is in debt | 0 of 120; 11 of 120 in `limit-returns` |
| A window's `strict` mark is not saved | **Missed**, in 120 of each |
| A holder never draws from the reserve | **Missed**, in 24: under an even flood, opening shares alone pass the 80% asked for after the calm |

`quota` found a real bug in 3 of its first 500 seeds (see [bugs.md](../bugs/early.md)). Any tuning of escrow
changes what those seeds play, so the bug got a plot of its own, where 34 of 40 seeds showed it.

Seed 2426 failed through a fault of the plot. An edit that the storm had held up landed after the
plot's last one, and a tenant that got all 12 of its units was judged against 160. The plot now puts its
limit once more if it was overtaken. The bar is the same.

A seed of `quota` at first repeated only most of the time: after a snapshot, the holder reviewed its
accounts in a map's order. It now sorts them. The counts above were taken before that.

## 100,000 seeds

At 71ccaf5, seeds 1 to 100,000 over all plots gave no wrong answer, but 11 of `members` left a keeper waiting for ever: it kept pulling
the snapshot of a removed neighbour (see [bugs.md](../bugs/early.md)). With the fix (5a63b7e) the same 100,000 pass, in two or three minutes on 128 cores.

## Dead gates that stayed in the roster

Seeds 1006211 and 1013861 of `heirs` gave a flooded tenant 28 of its 40 units a second, long after the calm. We suspected loans, which were new, but the fault
was the simulation's. The other 12 units were dealt to gates that had died and were still in the roster. A keeper sends no new list of its gates while its last is on
its way, and the simulated keeper waited to apply that very entry. When a snapshot took it past the entry, it waited for ever, and its old list stood.
A real keeper does not, because `replog` ends the wait for every proposal that a snapshot covers. The simulated keeper now goes by its position too, for
seals as well, and `replog` has a test of the rule. The bar is the same, and both seeds are kept.

## Seals that were far ahead

**Decision, which stands.** The leader writes no seal that is more than 4 s ahead of the log's time. It keeps such a seal until another voter gives a lower horizon, or until the log's time comes near it.

Of 600 more seeds of `heirs`, one failed for another reason: 2000428 gave the tenant 52 of its 400 units.
One voter's clock was 21.7 s ahead, while another had lost its disk and links were cut. The leader waited its second for a lower horizon, got none, and sealed a roster
23 s ahead. No later roster can start before that one, so until then most units were dealt to gates that had since restarted. Calls were refused, but the bound held.

At 9b56389, seeds 5,000,000 to 5,099,999 over all plots gave no wrong allow and lost nothing, but six failed in that same way: 5005841, 5015216, 5037626, 5071961 and 5074796 of `heirs`,
and 5081214 of `quota`. In each, a keeper's clock had been stepped forward by 18 s or more, and the last roster was sealed 10 to 47 s ahead. The tenant then got 15 to 70% of its limit.

| Option | Against it |
|---|---|
| Seal below the high horizon | A gate may have a proof that rests on it, so a window could be dealt twice. |
| Let a later seal bring an earlier one forward | A sealed time is final, and gates derive their openings from it. |
| Wait longer than a second | Any fixed wait fails when the other voters are away for longer. |
| **Wait until the seal's time is near** | Chosen. The change could not come into force before that time anyway, and until then any voter that returns ends the wait. |

We had thought that a longer wait would put off the change by as much. It does not, because the seal itself puts the change off further. The cost is that the change stays unsealed
meanwhile, so each gate takes the lower of its old and new openings. The seal that is kept is the oldest one. The newest would never come near while a clock stays ahead and changes keep coming.
`replica/horizon_test.go` holds both rules, and the seven seeds are kept. At fb0478f, seeds 6,000,000 to 6,001,999 of each of the 15 plots pass.
The fault had struck about one seed of `heirs` in 1,300, so that search alone would be weak evidence. At 008c9a3, that whole range of 100,000 passes, and so do 100,000 more ([the fourth audit](../audits/audit-4.md)).

## Kept seeds wear out

A seed repeats a run only of the same code. So we undid each fix, at 7f671a7 and just before it, and played the kept seeds.

| Fix undone | Its seeds | Seeds that fail |
|---|---|---|
| Only voters' logs set the floor | `storm` 34 | Only `quota` 1464, by luck |
| The log draws the history | `storm` 525 and 1406 | Both |
| Followers repeat their position | `storm` 5854 and 6279 | None |
| A useless snapshot is pulled once | Eleven of `members` | None |
| A voter that never ran has lost nothing | `members` 21308 | That one before 7f671a7, and none since |
| The log promotes only a keeper that has run | `members` 265933 | That one |
| A lowering counts from the deletion | Three of `quota`, and three of `limit-returns` | The three of `limit-returns` |
| The plot puts its limit once more | `quota` 2426 | None |

The third and fourth could be undone with no kept seed and no test of the replica failing. Each of the first six now has a test in
`replica/seeds_test.go` that fails without it. The last has none: it mended the plot, and its loss could only raise a false alarm.
The old seeds are still played.

## Cost

On a busy shared machine a seed took 0.1 to 0.15 CPU-seconds in the aimed plots, 0.3 in `members` and
0.55 in `quota`. Half of that is its calm: it must outlast the windows that were frozen in the storm.

With 23 plots, a seed of `TestSeeds` is 1.5 runs. We tried to make it several times cheaper, and could not. These are CPU-seconds for the same 15 seeds on one core, all with the same tally.

| Change | Seconds |
|---|---|
| None | 15.1 |
| The replica lists its peers once, the agenda is a typed heap, and the judge decodes into one message. By the profile, the first is most of it. | 11.6 and 11.9 |
| That, with `GOMEMLIMIT=60MiB`, so that the heap might stay in the cache | 15.3 |

What is left is flat. The replica and Raft are about half, allocation a sixth, and the holder's invariants 3%. There are no signatures or logs to save on.

## One wiring for quota

Four simulations of quota each had their own copy of how a gate and a keeper join the ledger, the table, the holder and the broker.
The copies had drifted. For example, the broker's fed its gates without a holder, so it never ran the code that installs a snapshot.
Now `lab/quotasim` has that wiring once, and each simulation supplies only a clock, a network and a judge.

We did not merge the schedules too. One test needs the lab's delays and no faults, one a network in which nothing moves until it is told to,
one needs months of virtual time, and one the real log. The wiring is still a copy of what packages `gate`, `keeper` and `brokerlink` do,
because those use goroutines and sockets, which a seed cannot replay. Only the tests of real processes check that the two agree.

To show that the change weakened nothing, we compared it with the commit before:

| Check | Before and after |
|---|---|
| The tally of rare events over 300 seeds of `lab/sim` | The same |
| The moves of the broker's first 72 histories, with their times | The same 4,414 lines |
| How many of 200 histories overspend without each of the 26 rules of short windows | The same for each rule |
| The golden tables and transcripts | Unchanged |

Each of the broker's 21 rules is still caught when it is taken out.

## What reading found, and the simulation could not

The simulation has no sizes and no operator who acts at a bad moment, and it does not run the driver.
Reading the code for those found the rows marked "Review" in [bugs.md](../bugs/early.md). Two weaknesses remain:

- A leader whose state stops applying, with no error, stays leader. Changes stop once 64 MiB are
  waiting. It now leaves the cluster after a minute, as one whose log's disk stalls does.
- A snapshot must arrive before its source has compacted the log behind it, or it is pulled again.
  Peers keep up to 256 MiB more for a keeper that joins (`TestOneSnapshotWillDoHoweverMuchIsSavedMeanwhile`), so that takes an import which outruns the link by more. No bounded log can serve such a keeper.
