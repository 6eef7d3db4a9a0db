# Subjects: one gate counts at a time, and hands over only knowledge

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**The decision, which stands.** A limit for each key, address or attribute is counted by one gate of each region. The sealed rosters say which, at every moment.
A gate records the spans of time whose charges it knows, and assumes the worst of any other. A hand-over copies rows and spans, and gives no right to anything.
The log has no record for any of this, beyond one flag in an account's row.

## The problem

Only a tenant or one named key could be limited. Escrow does not stretch to subjects: 10 a minute cannot be dealt to forty gates, and ten million addresses cannot each have an account of a kilobyte.
An earlier model had shown that one owner, a table that evicts nothing and a shut past keep the bound for short windows. It had no buckets, and no hand-over: a stop cost the rest of the window.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| What gives a gate the right to count? | Time. It is the holder in the roster in force, within its horizon. | A baton passed in a message. After a crash nobody knows who had it, so the region would have to agree on that. Or owning whole windows, which makes a stop last a minute, and says nothing of buckets. |
| What does a hand-over carry? | Debts, merged by the higher, and the spans that they cover. Any repeat, delay or old disk is harmless, so the same parcels serve a lane and a file. The sender forgets nothing. | Rows that move, which need numbers, acknowledgements and a rule for each way of losing one. |
| How is the work spread? | By tenant. One hop then charges all of a call's limits or none, and a routed client needs no hop. One tenant's subjects are bound by one lock, at about 3M charges a second. | By subject, which spreads a flood, but needs two phases for a call with a limit by key and one by address. |
| Does the limit have an account? | Yes, though nothing is charged to it. Its birth shows that no dead gate can have counted it, its retirement makes a deletion reset nothing, and the counting gate goes by its own terms. | Terms in each charge, which was built first. A late message could then set an old rate, and a new limit was in doubt for a crash before it existed. |
| What is a row? | 16 bytes: the subject, and a mark on the table's running total of what time has paid. A new window, a refill and a new rate each change one number. | The time at which a bucket is full again. Lowering 100 a second to 1 would turn a debt of 300 into 3. |
| What does a full table do? | Refuses new subjects. No table grows past half of the memory that stays free. | Shared counters, which make strangers spend each other's limit, and fill up too. |
| How long may a window be? | A day, with a warning past a minute. The bound does not depend on the length. | A month, all of which one crash would close. |
| Is a call near an edge charged twice? | No. One clock dates all of a subject's calls. | Escrow's rule, by which 5 a minute would sometimes be 4. |

## What it costs

These are from three cores of a busy machine, where single runs differ by a quarter. `go test ./internal/subject -bench .` repeats them.

| ns a charge | 1,000 subjects | Ten million |
|---|---|---|
| One at a time | 240 to 350 | 720 to 920 |
| In batches of 32, with the rows fetched first | 280 to 300 | 420 to 460 |

The gap is one miss of the cache and of the TLB, about 450 ns here. Ten million rows take 255 MiB. A plain Go map took 288 MiB, and 840 ns for a lookup and a store. It cannot be fetched ahead, copied a part at a time or swept.

Real gates, two in the region, were called through the Go client, which set the pace. Eight other tenants with such limits called the same gate meanwhile.

| One tenant's limit | Calls a second | µs of the gates' CPU a call | The other tenants' p99, in ms |
|---|---|---|---|
| Ordinary | 157,000 | 3.0 | 5.3 |
| 1,000 addresses | 160,000 | 3.2 | 5.5 |
| Ten million new addresses, in 59 s | 169,000 | 3.6 | 4.3 |
| Three million of those again | 176,000 | 3.3 | 3.6 |
| 1,000 addresses, sent to the other gate | 111,000 | 12.6 | 4.1 |

All ten million were allowed, and the gate grew by 330 MiB. So the hop costs far more than the number of subjects does.

**The worst gap was the hand-over.** A roster gives under 2 s of notice.

| A clean stop with ten million subjects, under 90,000 to 110,000 calls a second | The copy, in the benchmark | Calls wrongly refused |
|---|---|---|
| At first | 2.2 s | not run |
| The heir sizes each segment before it fills it | 1.2 s | 41,581 |
| The gate also copies to its likely heirs before it asks to leave | the same | 0, and the stop takes 6.3 s instead of 4.0 |

A join gives 7 s, since a new gate takes no shard until it has been listed for 5 s. It cost no call. The same rows made a file of 91 MB, and a lone gate that restarted with it refused nobody wrongly.

## The rules

The adversary plays the real ledger and counters, and sends every call to every gate. `-rules` takes out each rule in turn.

With every rule, none of 600 histories overspent.

| Without the rule that | Histories that overspend, of 100 |
|---|---|
| a gate counts only in its turn | 100 |
| and within its horizon | 98 |
| an unsealed roster decides no turn | 55 |
| a shard's clock never falls | 60 |
| another gate's turn is unknown | 89 |
| a window in doubt is full | 89 |
| a bucket in doubt was empty | 57 |
| by the slowest clock | 39 |
| a restore closes windows | 13 |
| and empties buckets | 6 |
| no limit is charged long before its birth | 6 |
| no row with a debt is evicted | 1 |
| a clock that is put forward refills nothing | 3 |
| a charge during a copy is sent too | 52 |
| so are rows that are taken during one | 30 |
| what is known is told after the last row | 1 |
| the higher debt is kept | 1 |
| a bucket is handed over by the slowest clock | 4 |
| and at the lower rate | 26 |
| a disk covers only its own gate's turns | 6 |

One rule is kept without such a figure: the roster of a cluster with no gates decides no turn. Without it a gate believes something false, but no history was found in which that overspends.

## Wrong guesses

- **That a bucket needs a margin only when a clock is corrected.** An heir also moves its clock forward, to that of a parcel. The adversary got 7 calls in 20 ms from a burst of 6 at 40 a second. Now any jump of a shard's clock against the monotonic one refills nothing.
- **That an heir's shards are known when its hand-over begins.** A stop just after a join adds more, and those waited for the first to end.
- **That any gate may take counts.** When two stop half a second apart, the second could take the first's as it was about to exit.
- **That 50 ms of refill at each hand-over was nothing.** It allowed for clocks that differ, and added up: after three restarts the lab's verifier saw buckets 200 to 400 ms short. Rows are sent before they arrive, so now they lose only their time in transit.
  The first form of that dated their arrival by the shard's clock, which can be waiting for the log. One history in 600 overspent.
- **That the adversary needed every rule.** Several rules scored 3 of 60, and those three histories failed with every rule too: one for the first bug above, and two for a judge that was stricter than the promise.
  Once those were mended, eight rules scored nothing. Seven now have a scene aimed at them. The model's seal had also been later than a real one need be.
- **That the roster's notice was enough.** See above. The benchmark said so, with no sockets and no calls.

## The last parcel was slow

The test of clean restarts failed once in a whole run of the suite, with one 503 just as the turn passed. Beside 80 busy loops, with the race detector, four runs failed so. The heir had waited up to 230 ms for the last parcel.
That parcel listed every shard, of which hundreds were empty, and the gate went through all of those every 20 ms. Shards with counts now go first, in a parcel of their own, and empty ones are looked at only when their turns may end.
Six runs of six then passed under the same load, though calls still took up to 79 ms of their 100. A region whose tenants fill every shard gains nothing by this.

## A call outwaits the hand-over

The test then failed again. We restarted two gates in turn 16 times, with the race detector, while 30% of four cores was withheld, and logged why each call was refused.

| | Restarts that cost a refusal | Why |
|---|---|---|
| A call waits 100 ms, as it does for units | 4 of 16 | Each gave up after 104 to 113 ms, while its counts were on the move. |
| It waits 500 ms | 1 of 16 | Eight calls were allowed after 101 to 261 ms. In the restart that failed, a compiler had taken the same cores. |

So a call now waits 500 ms (`hop.Patience`), less the gate's own stalls. Three more changes are of the same kind. We did not time each alone.

- **A charge that only one gate can take waits as long for its receipt.** To give up on an ordinary owner lets the next calls go elsewhere, but here it only refuses a call whose units are spent. Ordinary hops had taken up to 88 ms.
  The cost is that a gate which hangs holds calls for 500 ms, once. If an ordinary charge times out on the same lane, all are still given up with it.
- **The heir expects the counts for 3 s while a hand-over's lane is open,** and otherwise for 250 ms as before. After that it answers 429, so a longer wait alone would have gained little.
- **A gate that stops tries for up to 21 s, not 6,** and through 4 s without a lease. In the restart that failed, nothing could be counted for 4.3 s, and we did not find whether the log or the lane was the slow part. About 6 s into the stop the heir began to refuse
  those subjects for the day, since the test deletes the old gate's disk. The 15 s are those that copying ahead has not used, so the longest stop is no longer.

## Not done

A crash still refuses subjects that had spent nothing. A second gate could follow the changes, as an heir does, but it could vouch for them only if each call waited for it.
A flood that is far over its limit still sends every charge to the one gate.
