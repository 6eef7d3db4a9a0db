# Envoy's rate limit service

**Gates answer `ShouldRateLimit`. A domain is a tenant, each descriptor is one of its limits, and each descriptor of a call is paid for by itself.** This stands. [The manual](../../docs/ratelimit.md) says how to use it.
Its statuses matched the real service's on 35,531 random calls. Against that service, tuned, a gate answers at least 39 times as many calls a CPU-second on global limits, and 13 to 23 times as many where each value has a count.

## The problem

Teams that need global limits mostly run envoyproxy/ratelimit with Redis, and have its descriptors all through their routes. To try Tollgate they had to rewrite those, and issue keys.

## What was chosen

Only the last row has figures for both sides. The others are by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a domain is kept | In its tenant's limits, with one new field. The audit trail, `undo`, `export`, `quota` and the banks needed nothing new. A descriptor that has no limit is a limit of the kind `exempt`, since it hides its neighbours. | The file as one object in the log, which would need all of those again |
| Matching | A tree for each domain, beside the tenants' records. Calls with keys never see it, so a domain may have 10,000 limits where a tenant has 256. | Paths or attributes of ordinary limits. Every limit that fits is charged there, and here only the most exact. |
| How it is turned on | By importing a domain. It can spend only imported limits, and a gate's config can keep it off. | A switch at every gate as well, which is a restart of each before the first try |
| A call with several descriptors | A charge for each, since the service counts one even if another refuses | One charge, paid whole or not at all, as for a key |
| Hits that are refused | They take what remains. | Counting nothing. A proxy that asks with no hits and reports the cost afterwards would then never be refused, once costs were above what remains. |
| A limit that a descriptor brings | Six limits in each domain, one for each unit, that count each descriptor. The bank already takes a subject's limit from the call. | An error, which would break routes that work today |
| A region that is out of units | `OVER_LIMIT` at once, unless imported with `--wait-ms` | Waiting by default. Envoy gives up after 20 ms and then lets the call through, so a config that was not changed would overspend. |
| Reading YAML | The nodes of go.yaml.in/yaml, which know their lines | `config.Decode`, which stops at the first fault, and refuses the `yes` that these files may have |
| Counts for each value, in the bank's own gate | One hop for all the calls of a read: 239,000 and 295,000 calls a CPU-second | A try for each call, as checks make: 178,000 and 146,000 |

## The comparison with the real service

We built envoyproxy/ratelimit at 4969da5 (August 2026), and ran it on Debian's Redis. Its newest source, f69b44cd, needs a newer Go than ours, so we read that and did not run it. Where the two differ, gates follow the newer.

Both got the same ten files from its examples and tests, each under 40 names so that counts stayed fresh, and then the same random calls, one at a time. A call had one to four descriptors: whole, cut short or too long, with wrong values, `hits_addend` at both levels, and limits of their own.
No call was sent within 120 ms before or 60 ms after the edge of a second. Tollgate was `tollgate dev`. Whole answers were compared, with the three response headers.

| Calls | How many | Over the limit | Statuses that differed | Only the headers or the overall code |
|---|---|---|---|---|
| No limit twice in a call | 35,531 | 8,617 | 0 | 49 |
| A limit may come twice | 23,556 | 6,554 | 48 | 37 |
| Some descriptors have no hits | 24,335 | 4,870 | 99 | 29 |

- The last column is all of calls with `quota_mode`, whose rules changed between those two commits. So **quota mode, the request headers and the headers for each unit follow the source, and were not compared by running it.**
- The 48 come only when a call may name one limit twice. We infer that the first charge hops while the second is paid from the purse, so that they swap.
- The 99 are descriptors with no hits, on a limit that is spent exactly. The service says OK until a call has been refused. A bank cannot tell those two states apart.

## The rate

Each server had the same four cores, Redis included. A client on other cores kept 64 calls open on each of 8 connections, for 5 s. Four global limits took the calls in turn, one of them always over. Addresses were drawn from 100,000 by Zipf's law.
Tollgate was `tollgate dev`, with its keeper counted. "Tuned" is the service with a pipeline window of 150 µs, a pool of 4 and its local cache. Tuned runs and Tollgate's alternated.

**The machine was very busy,** with a load of 170 to 270 on 32 cores, and no server got more than 3.1 of its four. So trust the CPU-seconds more than the seconds.

| Thousands of calls | The service, a second | Tuned | Tollgate | The service, a CPU-second | Tuned | Tollgate |
|---|---|---|---|---|---|---|
| One global descriptor | 17 | 38, 25, 21 | 1,018, 1,483, 1,525 | 8.9 | 16.6, 11.5, 11.0 | 647, 560, 706 |
| One for each address | 16 | 39, 22, 19 | 312, 559, 543 | 8.5 | 12.7, 10.7, 10.0 | 171, 210, 229 |
| Both | 12 | 22, 34, 20 | 192, 261, 323 | 6.7 | 9.8, 11.1, 10.4 | 137, 161, 192 |

The aim was twenty times. For each CPU-second, that holds in every run against the service as it comes. Against the tuned one it holds for global limits, and **is mostly missed where each value has a count, at 13 to 23 times.**
The faster side also refused more, since its addresses reached their limit. No call got an error.

A count for each value takes a hop, and `dev` makes that inside one process. In the lab's five regions, with all fifteen nodes and the client on twelve busy cores, the bank's gate and the other answered 237,000 and 254,000 such calls a second, and 650,000 and 772,000 global ones.
The profile of "both" is flat: 27% is the bank and its messages, 10% writing answers, 9% system calls, and 6% keeping a call open while it hops.

## Small global limits in five regions

One gate got all the calls, three seconds after the import. Each cell is how many passed, and then how many were refused while the limit had room.

| Limit and calls | As imported | With a home | With `--wait-ms 800` |
|---|---|---|---|
| 4 an hour, 6 at once | 1; 5 | 3; 3 | 4; 0 |
| 100 an hour, 110 at 10 ms | 100; 9 | 100; 0 | 100; 0 |
| 1,000 an hour, 1,100 at 2 ms (refusals not counted) | 1,000 | 1,000 | 1,000 |
| 5 a second, 30 at 400 ms | 28; 2 | 30; 0 | 30; 0 |
| 500 a second, 2,000 at 4 ms | 2,000; 0 | 2,000; 0 | 2,000; 0 |

## Wrong guesses

- **We took a cost of zero to be harmless to the bank.** Its table of debts marks an unused row with zero, so it made a new subject's debt 1. A charge of nothing now writes no row.
- **We expected the bank's own gate to be fastest answering on the spot.** Taking the bank's lock for each call cost more than keeping the calls open.

## Not done

A year is longer than a bank remembers. Negative hits need a way to give units back. Dynamic metadata, and the newest source's modes that only check or only consume, are not served. No real Envoy has called a gate.
