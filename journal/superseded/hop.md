# Charging a call at another gate

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**A region of up to eight gates keeps loans. A larger one sends the charges of small limits to their owners. Fronts always send charges, and an operator chooses them.** This stands.

The hop met its bar of 3 µs a call only with more than about 16 charges in a message, and only in a benchmark. Its bar of 5 ms at p99.9 was not shown.
From 8 to 40 gates its CPU was within 7% of that of loans, unless the machine was starved. It makes limits for each subject and fronts possible, and it cuts the traffic of quota inside a region.

## The problem

A limit of 25 a second cannot be dealt round forty gates, so a third of the calls there waited for a loan. A gate that an autoscaler kills loses its units.
And a limit for each key must be counted in one place.

## The design

Package `hop` is the core, with no I/O. `gate/courier` has the sockets, `gate/errand.go` is the sender and `gate/guest.go` the owner.

| Choice | The other option | Why |
|---|---|---|
| The owner turns a charge into an ordinary `Answer`. | A path of its own | Buckets, long windows, shadows, holds, costs and subjects then need no second code. |
| Every charge gets a receipt at once, which may say *Soon* or *Later*. | One receipt | A call may be held for a second, and a silent owner must be noticed in 100 ms. |
| The owner holds a call. | The sender holds it, and asks again. | The owner's line is fair among senders, and it counts the demand. When units come it [sends the call back](../bugs/rc6-charged-and-denied.md), to be decided again. |
| A late receipt is used if the call is allowed again, with the same limits. | Refuse it | A lease that was renewed meanwhile would give `stale` for nothing. |
| The owner waits for the last edit of the call's limits. | Wait for the sender's version | Sessions move the version all the time. |
| The table takes locks in order of account. | The owner refuses an unordered list | Calls list their limits by name, which the owner does not know. It still refuses a repeat. |
| The owner declines a charge that is over 90 ms old. | Pay it | After a short stall it paid for all that had piled up, and those units were lost. |
| A sender repeats the refusal of a flood. | Send every charge | Otherwise the flood reaches one gate from all the others. The owner now sees about 400 of its calls a second from each. |
| A front's certificate has a role of its own. | A setting alone | A stolen front could otherwise send units. |

## The six rules

The plot `hop` of `lab/sim` runs the real core, table and log, with two fronts and a fifth of the charges astray. Lanes stall and break, and gates die, pause and lose their feeds.
It passed 150 seeds. `TestEveryRuleOfTheHopIsNeeded` breaks each rule in turn.

| Without the rule that | Seeds that fail, of 20 |
|---|---|
| the sender's lease holds when the receipt comes | 7 |
| the owner has a lease | 9 |
| the higher cost is taken | 14 |
| a charge names its account's birth | 4 |
| an ID is used once | 12 |
| a timeout refunds nothing | 17 |

Random pauses caught the first in no seed of 20, so the plot pauses a sender just after it writes. The simulation has no restore, so nothing there tests the epoch.

## What a hop costs

All figures are from a shared virtual machine that was busy with other work, and lost up to a fifth of its cores to its host. A plain call cost two to three times what it does on a quiet one.
Each row is one run. Compare figures only within a table.

`BenchmarkHop` runs both ends on one core, over TLS on loopback, with one account and warm caches. It is the floor for this design.

| Calls in a turn | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| µs of CPU a call, at the owner | 1.7 | 1.0 | 0.6 | 0.6 |
| At a front, with its owner's part | 35.7 | 10.5 | 3.9 | 2.6 |

So a message and its answer cost about 33 µs, and each charge about 1.3 more. A message allocates twice, and a charge not at all. A call from Envoy still allocates its HTTP/2 stream.

Real processes cost more, since each wakes with cold caches. These shared three cores with the keepers and the load. µs is all of the region's gates' CPU, for each call.

| | µs | Charges a message | p50, p99, p99.9 in ms |
|---|---|---|---|
| Stream, 50,000 a second: one gate | 6.2 | | 1.6, 6, 12 |
| A front and one gate | 16.0 | 28 | 3.4, 23, 31 |
| A front and four gates, which filled the cores | 22.1 | 21 | 27, late, late |
| The same, gathering for 1 ms | 21.5 | 27 | 18, late, late |
| HTTP, 10,000 a second: one gate | 32 | | 0.7, 5, 9 |
| A front and two gates | 93 | 2.5 | 1.6, 14, 17 |
| The same, gathering for 1 ms | 75 | 5.1 | 1.6, 15, 24 |

Gathering stays. It begins at 1,500 turns a second, and ends if it slows the callers.
The profile of a front and one gate is flat: a third is the kernel, and no function of ours has 2%. At first a charge that had to borrow took a goroutine at each end, and those at the owner were 7% of a profile.
The charges of a message now borrow together. That was not timed by itself.

## Loans, owners and fronts

Every tenant has a plan by the second, and every call goes to a random gate or front of one region. The builds differ only in `ownedFrom` and `mostOwners`. The first 8 s are left out.
Eleven cores had to carry each cluster, so **a gate had 600 to 50,000 calls a second, and not 100,000.** Messages were nearly empty, which is the worst case for the hop. Rows of one group marked * ran at the same time on the same cores.

| Gates; calls a second | Design | µs | Hop | Charges a message | Wait for units | Records a call | Allowed first time | p99 in ms |
|---|---|---|---|---|---|---|---|---|
| 2; 100,000 * | **Loans** | 6.9 | | | 0.3% | 0.06 | 99.99% | 11 |
| | Owners | 8.2 | 0% | | 1.1% | 0.14 | 99.98% | 10 |
| 8; 60,000 * | **Loans** | 25.6 | | | 7.1% | 0.36 | 99.8% | 86 |
| | Owners | 25.9 | 24% | 1.9 | 6.1% | 0.26 | 99.2% | 188 |
| 4 and 4 fronts; 60,000 * | Loans behind them | 27.5 | 48% | 3.8 | 8.1% | 0.22 | 97.4% | late |
| | Owners behind them | 26.7 | 58% | 2.9 | 1.8% | 0.10 | 99.1% | 212 |
| 16; 60,000, each gate pinned | Loans | 74 | | | 15.1% | 0.69 | 99.98% | 25 |
| | **Owners** | 79 | 41% | 1.1 | 0.5% | 0.07 | 99.99% | 27 |
| 16; 30,000, starved * | Loans | 53 | | | 16.5% | 0.78 | 95% | 406 |
| | Owners | 61 | 42% | 1.7 | 11.7% | 0.42 | 87% | late |
| 40; 25,000, each gate pinned | Loans | 247 | | | 32% | 1.27 | 99.95% | 36 |
| | **Owners** | 234 | 46% | 1.0 | 2.0% | 0.16 | 99.98% | 22 |
| | Owners, a first run with a build on the load's cores | 200 | 46% | 1.1 | 3.9% | 0.22 | 96.6% | late |
| | 8 gates and 32 fronts | 233 | 77% | 1.0 | 13% | 0.54 | 99.99% | 22 |
| 40; 80,000, starved | Loans | 71 | | | 32% | 1.22 | 80% | 872 |
| | Owners | 74 | 40% | 1.8 | 16% | 0.54 | 75% | late |
| 40; 30,000, starved | Owners | 144 | 45% | 1.1 | 7% | 0.34 | 91% | late |
| | Only eight of them own | 152 | 45% | 1.2 | 16% | 0.52 | 75% | late |
| | 8 gates and 32 fronts | 110 | 77% | 1.3 | 20% | 0.48 | 46% | late |

- **Loans win at two gates, and narrowly at eight.** At sixteen the two cost about the same, and owners have a thirtieth of the waits. At forty, owners are a little ahead on every figure. A full rate should favour owners, whose messages fill up. That is reasoned, and not measured.
- **The hop bears starvation worse than loans do.** A late loan still brings its units. A late receipt is lost, and its sender then turns to a gate that has none. Leave gates CPU to spare.
- **We guessed that eight owners would beat forty,** by filling messages. At this rate they did not fill, so `mostOwners` stays at 64.
- **Fronts cost no less than owners,** so Tollgate does not make a gate a front by itself. It cannot know which machines will vanish.
  With all calls at one front, four gates with loans behind it had 1.5% of calls wait and 0.05 records a call. So fronts do not switch a region to owners.

## Faults

| On real processes | Result |
|---|---|
| 8 gates, then 3 fronts that start, are killed, start and stop, then the 8 alone (`TestFronts`) | 900 of 900 units spent, and none forfeited, in a short window and a day's |
| `faults/fronts.yaml`: fronts and gates killed, stopped, paused and cut off under load | Every promise held, usage included |
| One of four gates behind a front stops, at 4,000 calls a second | 100.000% allowed first time in the next 5 s |
| It is killed | 99.78% |
