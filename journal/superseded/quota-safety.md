# Holding the second design of quota to its bound

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: the bound is tested at four levels, and every rule of safety must have a test that fails without it. This stands.**
The work found two ways to overspend a window and some smaller faults, all now fixed. Two limits remain, and are at the end.

## The problem

In the second design no message tells a gate what it may spend. Each gate derives its opening from the ledger, and units then
move between gates as bearer amounts. That is safe only if about twenty rules all hold, and none of them had a test.

An overspent window is also a poor alarm. Every fault loses units, so in a storm a few extra ones seldom take a window past its limit.

## The four levels

| Level | Runs | Leaves out | Finds |
|---|---|---|---|
| `lab/model` | Models of the seal and of a hand-over, exhaustively | All of the code | A flaw in the argument |
| `internal/quota/safety` | The ledger, balances and holders, moved by an adversary | The log, and how horizons are made | A flaw in the arithmetic, or in an edit |
| `lab/sim` | The same on the real log, with real horizons and seals | The store, and links | A flaw between the log and quota |
| `make plant` | Real processes, with a bug built in | Rare timing | A verifier that cannot see |

The simulation checks two causes as well as the effect: that all keepers derive the same ledger, and that no gate's horizon ever
reaches a change which that gate lacks. The second found the bug in horizons below, which would overspend only a window that starts in a short gap.

## Each rule, taken out

A history is 400 moves by an adversary. With every rule in place, none of those that we played overspends. These are the counts
of 1,000 histories with one rule taken out, from `go test ./internal/quota/safety -v -run TestEveryRuleIsNeeded -rules -histories 1000`.

| Rule | Overspent |
|---|---|
| An opening is issued once | 935 |
| The giver gives a unit up | 889 |
| An account retires only after its last window | 355 |
| The grain in which a limit is dealt never changes | 299 |
| Only an empty roster is replaced at once | 247 |
| A new epoch closes the windows in use | 125 |
| A frame is received once | 124 |
| A seal moves a change past every horizon | 117 |
| A newcomer's seat leaves earlier draws alone | 93 |
| A gate opens no window beyond its horizon | 82 |
| A gate opens no later window of a deleted limit | 71 |
| An unsealed roster gives the lower of the two openings | 46 |
| So do unsealed weights | 41 |
| A forgotten window stays shut | 27 |
| A deposit is delivered once | 26 |
| A draw leaves the newcomers' seats alone | 17 |
| Near an edge, both windows are charged | 11 |
| A gate opens no window that starts after its lease | 3 |
| A reserve is drawn only just ahead | 2 |
| A dropped roster deals nothing | 0; a story fails |
| A new account is dealt no window long past | 0; a story fails |
| A snapshot drops the accounts that it lacks | Not counted; a story fails |

Two checks in the code have no test of their own. A gate opens nothing of an account that is born beyond its horizon, and it takes in an
update's accounts before its rosters. Both matter only to a call that runs while an update is being applied.

In the models, each of twelve rules gives a counterexample when it is taken out. On the running cluster, the verifier caught all eight
planted bugs of quota as `bounded`, and passed both of their scenarios without a bug.

## What was wrong

**A deleted limit went on being dealt.** Its account stayed as it was, so that a limit which returned would find what it had spent. But
holders went on opening and trading its windows, by the old limit. If a lower limit then took its place, the traded units were still there:
4 calls were allowed on a limit of 3. The simulation found this in 3 of the first 200 seeds of `quota` and `limit-returns`.

| Option | Why not |
|---|---|
| Set the limit to zero on deletion | A gate applies the ledger just before the policy, so for a moment it would refuse calls on a limit that is being removed. |
| Make it a shadow limit of zero | For the same moment it would allow calls without charging them. |
| **Close the account from 2 s on** | Chosen. The open window stays as it is, and no later one is opened. |

Closing also means that a retired account has no units anywhere. We had been about to put the account's creation index in every message
that carries units, so that a reused ID could not inherit them. That would have made each a few bytes longer, and is not needed.

**A restarted voter could lower its horizon.** A voter does not follow a clock that is over a minute ahead of the log. After an outage of
that length every clock is, so a voter that returned reported the log's old time, and a seal could fall inside a horizon from before the outage.
We suspected this from reading, and 600 seeds of a plain outage did not show it. The log must first stall, so that horizons get well ahead of its time, and
the voters must then commit entries well before they apply them. With both, the simulation finds it within its first 20 seeds, and then about once in 30.
Now such a voter reports no horizon until the log's time has caught up or is held. The other way was to move every seal to 2 s past the log's time,
which would have slowed every change of the roster to cover this one case.

[bugs](../bugs/early.md) lists the smaller faults.

## Wrong guesses

- The first adversary chose each move at random, and seven rules could be taken out with no overspent history in 600. A lagging gate must
  still hold a lease, and be flooded, in the two seconds after a change. Two compound moves, `split` and `undercut`, set that up.
- Two stories passed with their rule taken out, because the gate that was to hand over units had none. That is why
  `TestEveryRuleIsNeeded` names the tests that fail.
- The first model of the seal kept each voter's horizon for every index, and did not finish in ten minutes. With one change, only the horizons
  from before its announcement matter. It now takes a few seconds.

## What remains

**A voter's horizon is not on its disk.** When a voter restarts or is replaced, the two majorities of the argument may share no memory, and the
bound then needs most voters' clocks to be right. Saving the horizon would take a synced write several times a second on an idle keeper, and would not cover a
lost disk or a replacement. [Guarantees](../../docs/guarantees.md#4-bounded) states the assumption.

**One voter whose clock was ahead can put off changes of the roster,** by as much as it was ahead and at most by about a minute. A seal waits a second for
other voters, so this needs two more to be down or cut off. The bound holds, but gates that start meanwhile are dealt nothing. Capping a voter's horizon by its
peers' clocks would cure it, but two clocks that were behind could then lower the horizon of a voter that had restarted. We kept the bound.
