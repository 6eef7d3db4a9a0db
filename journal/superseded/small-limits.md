# How small limits reach a gate

**This no longer stands.** It describes the first design of quota, whose code is at 85b82f1. [The second design](quota-second-design.md) has replaced it.

A share of 2 units cannot be spread over a region's gates without one of them refusing a call that another could have paid for.
But every call that asks the keeper pays a round trip. Both ways were built, and run on the same traffic in virtual time with two gates
a region (`go test ./internal/escrow -run Admission -v -full`).

- **Keep.** A gate gets at most a third of what is left, so the last units stay at the keeper and go one by one to calls that wait.
- **Spread** (7517424). A gate gets half of what is left, rounded up, and units are recalled when another gate needs them.

| Traffic | Keep: admitted | waited | Spread: admitted | waited |
|---|---|---|---|---|
| Many tenants by the minute | 100.00% | 0.62% | 100.00% | 0.47% |
| 12 of 20 a minute, hopping regions | 97.48% | 99% | 97.28% | 68% |
| 80% of 1,000 a second | 99.96% | 0.06% | 99.68% | 0.17% |
| 80% of 100 a second | 98.21% | 12% | 97.92% | 9% |
| 80% of 50 a second, in one region | 99.43% | 1.5% | 99.05% | 1.1% |

Spreading saves a quarter of the waits, and in one-second windows it refuses up to eight times as many calls. We keep.

## At full size, waiting was the tail

The benchmark's first run had 1.8% of decisions wait for a keeper, which by itself puts p99.9 behind another process. `TestTheCrowdSeldomWaits`
samples its tenants by class, and scales up to 2M calls a second (`-run Crowd -v -full`). It showed three causes, and none needed a faster wait.

| Waits a second, one gate a region | First 20 s | Later | Cause | Now: first 20 s | Later |
|---|---|---|---|---|---|
| By the minute or the hour | 21,200 | 175 | Each tenant's first call at each gate | 0 | 0 |
| By the second | 18,700 | 16,600 | Units kept at the keeper for gates that do not exist | 220 | 50 |
| Over their limit | 2,400 | 1,900 | Waiting to be told no | 225 | 205 |

- **Hand over** (1a96bfd). A sole gate gets the last units, and all of a one-second share. It is recalled only for what the region would return.
- **Offer.** A keeper that has nothing promises to say when it has, so a gate refuses at once. Before, it asked again every 10 ms with a call waiting.
- **Ask before the first call.** A gate fetches up to 8 calls of every limit when it starts, or learns of one, and goes on for a minute after a tenant's
  last call. So a quiet tenant is no longer quite free: a start costs a want for each limit and window, inside the region, for two minutes at most.
- **Deal round** (ca96276). With several gates, a share of up to 8 calls a second is dealt out before its window, and recalled if a call needs it.

We did not build slices that a gate derives without asking, as a keeper derives its floor. Standing shares can crowd out a floor, so the gate would need
the ledger, and a clean shutdown would have to account for slices that nobody had cut. Asking early leaves the bound's argument as it was.

| Against keeping, in virtual time | Keep: admitted | waited | Now: admitted | waited |
|---|---|---|---|---|
| One gate: the whole crowd, once warm | | 0.93% | | 0.013% |
| Two gates: the whole crowd, once warm | | 1.5% | | 0.5% |
| Two gates: 15% of 10 a second | 97.5% | 93% | 97.2% | 20% |
| Two gates: half of 10 a second | 89.0% | 88% | 88.9% | 44% |
| Two gates: 40% of 10 a second, changing region | 82.9% | 60% | 80.9% | 34% |

With several gates the rest is the price of admission: a region's two units cannot be in three places. Dealing round larger shares as well saved
almost no waits, and took a distant gate's tenant from 99.4% to 98.7%.

## The keeper's time

A profile showed cache misses and system calls, and next to no arithmetic. So the gains came from doing less:

- Moves fell from 12,900 a second to 6,000 ([dividing-a-limit.md](dividing-a-limit.md)). Five keepers apply each, and rewrite its account's row.
- A want is judged as it is served, while its account is in the cache, and is reviewed later only if something is amiss. Another region's move is
  reviewed only if it asks something of us.
- Only a want that a call waits for is sent at once. Refusals and reports go with the next 10 ms.
- A charge went through a table, a meter, its name and a slice, and wrote to two of them. It now reads the table and one cache line of the slice.

On the running cluster, `steady` with its tenants as busy as at full size but a tenth or a fifth as many, from cold, had 0.016% and 0.023% of decisions
wait, with 99.88% allowed first time and 97.7% and 96.8% when over. At full size on a quiet machine, 0.044% waited in the first 12 s, but keepers took 8.3
cores. Those seconds have three times the moves of later ones, and the figure predates books and accounts pointing to each other. Quota is still most of
a keeper's work. What is left is to write the ledger's rows less often than with every batch, and to draw less for small limits by the minute, which are
half of all moves.

## Wrong guesses

- *Ask for more when half is gone.* With a slice of one, every call asked twice, and the second ask made it look like four calls a second.
  The nomad made 47 moves a minute for its 12 calls. With the waiting call counted once, and a gauge that takes no single call for a
  burst, it makes 5.
- *Generous slices are free.* A slow gate's slice outlived the keeper that could have recalled it, and ten clean restarts in a minute stranded
  2% of the limit. A slice is now no larger than the gate can use in the window, and the loss is 0.04%.
- *A gate that has the whole share need not report until it runs low.* From cold its keeper then drew 150 ms late, and 80% of 1,000 a second fell to
  99.07%. It also reports as soon as it has spent more than its gauge explains: 99.94%.
- *A distant gate can share alike.* It cannot come back unit by unit, and at 80% of 1,000 a second its tenant got 98.45%. It now goes
  ahead of the keeper's own gates: 99.4%.
