# Calls with their own costs, and limits by pattern

**This stands only in part.** Costs and patterns stand. What this page says of gathering units for a large call is of the second design of quota, whose code is last at e73d2632.

**The decision, which stands.** A limit with `costFromCall` has an account of single units, and a call of 500 counts as 500 calls in its demand. What differs is that such a call needs
all of its units in one place, so waits, holds and retries say what they cost. None of that bears on the bound, which needs only the debit. The code is in `quota/grant/dear.go`, and the tests in `quota/costs_test.go`.

## The problem

Quota counted in calls of one cost. With only the debit changed, a call of 100 to a limit of 100 got `quota_unavailable` from `tollgate dev`: it waited, was granted one unit, and waited again.

## One large call

Simulated, for ten kinds of limit, with 1, 2 and 5 gates a region, and calls of 15 to 90% of the limit. Each row adds to the last.

| Step | What came of it |
|---|---|
| Count it as many calls in the meter, the backlog and the held calls, and give `Await` its cost | With a wait, it passed. Without, it took up to 6 tries among 5 gates, and on buckets often over 8. Trade brings most of a backlog, which is of no use to one call. |
| Fetch for a refused call of an eighth of the limit or more as if it were held, for 1.5 s | Most slow buckets passed. Five gates were no better. |
| The holder gives all of a call's cost or none, and says what is too dear. Such a call is told to retry in 450 ms. | All passed at the second try. A part had woken the call and cleared its need, so the rest was dealt out again as it came in. Records inside a region, for a bucket at twice its rate, fell from 43 a call to 6. |

A client that retries only after a whole second can still miss on a fast bucket, since what was gathered has no room at the second's edge.

## Retries starved a bucket

A real cluster showed this, and the simulation had hidden it by always calling early in a second. Gathered units are a surplus, which gives up the whole refill each second. So while a large call was retried, the bucket never filled.
These are the units that one such caller got, as a part of burst and refill, with two gates and no wait:

| Bucket, and the call | Always gather | **Only if the whole bucket seems to have enough** | The same inside a region too |
|---|---|---|---|
| 6,000 a minute, 70% of the burst | 14% | 84% | 84% |
| 2,000 a second with a burst of 10,000, 50% | 46% | 88% | 73% |
| The same, 70% | 27% | 75% | 64% |
| The same, 90% | 7% | 7% | 7% |

The last column gained with a wait and lost without, so it was reverted ("quota: gather a bucket inside a region only if it can pay a large call"). Calls of nearly a whole burst remain poorly served.

A later measurement found where that begins. These are the calls paid in two minutes, of those that a central bucket would pay, with no wait and a retry each second:

| Bucket | 55% of the burst | 70% | 85% | 95% | All |
|---|---|---|---|---|---|
| 100 a second, with a burst of 300 | 56 of 71 | 30 of 56 | 0 of 39 | 0 of 39 | 0 of 39 |
| 2,000 a second, with 10,000 | 39 of 43 | 21 of 34 | 0 of 28 | 0 of 24 | 0 of 24 |
| 10 a second, with 200 | 11 of 12 | 8 of 9 | 6 of 7 | 2 of 7 | 0 of 6 |

So a call starves once it costs more than the burst less about a second's refill. By our reading it then needs every gate's early units within one second, and a gathering that fails uses those up.
A holder could fetch the next second's units and spend them early itself. That changes rule 1 of `grant/early.go`, and was not built. It would still leave the last 50 ms of refill, which the clocks' tolerance keeps from any call.
A call that costs more than that allows is now told `limit_reached` at once, and gathers no units (`TestACallThatNoBucketCanHoldIsToldSoAndHoldsNoUnits`). [TK3](../bugs/tk3-large-calls-lock-a-bucket.md) has since changed when a region gathers.
These are the calls paid in five runs of a minute, before and after that change.

| Bucket | 55% of the burst | 70% | 85% | 95% |
|---|---|---|---|---|
| 100 a second, with a burst of 300 | 143, 140 | 69, 88 | 10, 12 | 0, 0 |
| 2,000 a second, with 10,000 | 99, 98 | 63, 72 | 23, 47 | 0, 6 |
| 10 a second, with 200 | 30, 30 | 24, 25 | 15, 20 | 4, 10 |

## Steady calls

Costs are lognormal, with a mean of 500, at 60% use and with no wait. The figures are the units paid at the first try, of those that a central limiter allows, over two sizes of region and two spreads.

| Design | 50,000 a second | The same as a bucket of 150,000 | An hour's window |
|---|---|---|---|
| For comparison, every call costs 500 | 100% | 100% | 100% |
| The account's cost is 500, as a hint | 92 to 97% | 98.3 to 99.8% | **74 to 89%** |
| Single units | 90 to 96% | 96.5 to 99.7% | 99.4 to 100% |
| **Single units, and the noise scaled by `Demand.Size`** | 93 to 98% | 98.6 to 100% | the same |

Five fresh seeds gave 94 to 99%, 99.2 to 100%, and 97.8 to 100%. The hint was the first guess, and is also wrong: a broker grants only whole calls, and a window with less than one left is called spent, though a cheaper call fits.
A tenant with uneven costs still sends several times the records of one without.

A bucket of under three units is refused with `costFromCall`. Its account adds a margin to the usual cost, which a call's own cost would not pay.

## Usage

A row holds what its calls cost beyond one each, behind a zero byte, and only if that is not zero. So old files need no conversion, and tenants without costs pay nothing.
A keeper of format 8 would have a gate drop a whole report that had such a row, so until the upgrade is finished every call counts as one unit.

## Patterns

A tenant's limits are tried in turn, as they were for prefixes. A pattern first compares its depth, and then reads the path once, with no going back. It ignores a last slash, which many servers do too.

| ns for each limit that does not match, of 250 at the same depth, on a busy host | |
|---|---|
| A prefix | 11 to 13 |
| A pattern, byte by byte | 35 |
| **A pattern, a piece at a time** | 21 |

A whole decision took about 400 ns there with one plain limit, 1,350 with 32 patterns, and 5,800 with 250. A trie would flatten that. It was not built, since a plan has at most 32 limits, and each tenant would need its own.

## Unused

`BenchmarkCheck` had a median of 879 ns before patterns, costs and units, and 882 with them, over 169 alternating runs on a busy host. The least were 509 and 529. `Demand.Size` came later, and adds a test of one flag.

## Uneven costs

This was true of 0.2.0.

With no wait, very uneven costs and 60% use, a window of a second passed 93 to 98% of the units at the first try in our simulation. Buckets and longer windows passed about 98 to 100%.
