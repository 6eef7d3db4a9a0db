# Shares that outlive their keeper

**This no longer stands.** It describes the first design of quota, whose code is at 85b82f1. [The second design](quota-second-design.md) has replaced it.

With a standby, a killed keeper may cost 3 s of refusals. It cost 7 to a tenant at 80% of a limit by the second: the busiest region refused
about 1,100 of its 1,600 calls in each of six windows. Shares are [frozen six seconds ahead](escrow.md#freezing-six-seconds-ahead), the dead run's are
forfeited, and no reserve can replace 40% of a limit that is 80% used. Yet the keeper had lent nothing of five of those windows. Only nobody could know that.

## Who can know

| Option | Why not |
|---|---|
| A shorter lead | The log is then the witness, and every election refuses calls everywhere. A lead of 3.6 s has no margin, and still refuses for 4.6. |
| Lend only under a fresh proof, and take the share back once that has lapsed | The bound of a named window would rest on two keepers' clocks. |
| Fence the dead run at the gates, as a lowering does | It holds only for windows that start 2 s after the fence is acknowledged, so about 4 s in all. And it rests on the gates' clocks. |
| Tell a majority of regions how far one has lent, in the reports | It needs no clock and no standby. But a voter that restarts forgets, so quota would need a restart rule of its own. |
| Let the gates testify | One that is unheard may hold anything, so each would have to be named in the log before its first slice, which an election stops. |
| **Ask the standby** | Chosen. It is next door, and it is who needs to know. If it restarts it is a new run, and the log does not honour its claim. |

We weighed these on paper, and built only the last. A keeper names the other keeper of its region its *heir* in the log, and lends no window past a horizon to which
the heir has consented. That takes one message each way every 50 ms, inside the region, and none where there is no standby. When the gates turn to the heir, it claims
all past the horizon in one entry. The claim is a roster, replayed by whoever looks, so it costs the same for any number of tenants. The essay on `will` in `internal/escrow` has the argument.

The price is that a keeper now depends on its heir. If that dies, the keeper must dismiss it through the log before it opens another window. The horizon is 1.3 s ahead,
and a dismissal takes about 0.6, so no call notices, unless the log has no leader at the same moment. A longer horizon would cover that too, and lose as much more to a death.

## Figures

A tenant sends 4,000 calls a second on a limit of 5,000. The busiest region's keeper is killed, and later the leader (`scenarios/faults/heir.yaml`, on a shared machine).

| Calls were refused for | Before | With an heir |
|---|---|---|
| `normal` | 7 s | 2.1 s, in both of two runs |
| `harsh` | | 2.4 and 2.5 s |
| In virtual time, with and without an election of 1.5 s | | 2.25 s |
| The heir dies instead, in virtual time | | not at all |

## Wrong guesses

- *That the shares were all there was to inherit.* Standing shares went by the run, so the heir's first windows were dealt as if its region had no calls. A claim now belongs to the region.
- *That this would do.* The window 7 s after the death still got 67%. The heir had heard from one gate of two, took that for the region's demand, and halved the claim.
  It now lowers none for 2 s after a gate joins it. And a bequest takes the dead run's gates from it, or it keeps the seat until the heir has as many.

## Is the test any good?

`TestTheBoundHoldsWhenTheLivingAreInherited` never kills a keeper. It has them lose touch and hear the log late while gates go back and forth, so that each claims what
the other may still lend. We took out each of the protocol's eight conditions in turn, and it caught seven. The eighth, that a keeper takes no new heir while bound
to the last, needs three keepers in a region. Half of its seeds now have three, and it is caught too.

## What is left

A voter that comes back takes its gates back, and the standby still has the open window. At 80% of a limit by the second, that refused about 90 of the region's 1,600 calls, in one
window. Gates could stay with the standby, but then new gates would have to be told which keeper has the seat, and the heir would often be the leader.
