# Settlements wait for company only while more keep coming

**Decision, which stands.** While settlements come in numbers, the bank holds their flush for 5 ms. If none follows in that time, it stops doing so for 250 ms, and for four times as long each time that it goes the same way, up to 30 s. The code is `crowd`, in `internal/bank/settlements.go`.

## The problem

A flush wakes three processes, so from 32 settlements in one flush on, the next waited for a later settlement or for the beat. That supposed that callers keep sending. A pool of connections does not: each waits for its 204.
So 16 connections settled about 16,000 calls a second, and **64 connections about 3,200,** which is 64 for each beat of 20 ms. Every earlier benchmark had sent on schedule over the stream, and so could not show it.

## The options

One region had two gates on two cores of a busy machine, and [each answer was checked](../measurements/interfaces-and-cliffs.md#the-method). Figures are µs of all nodes for a call and its settlement. Each option ran in turn with the old code, whose figures are in brackets.

| | 64 connections that each check and then settle: calls that were answered | The stream, 200,000 a second | The gate's proxy, 8,000 a second |
|---|---|---|---|
| [Never wait](../tried/settlements-never-gather.patch) | All of 25,000 a second (10%) | 7.6, 7.4, 7.2 (6.4, 6.0, 6.0) | |
| Stop for a second after a wait that nothing ended | All, with a p99 of 17 ms | 6.6, 5.5 (5.9, 6.2) | 185, 159 (158, 169) |
| The same, and begin at 4 in place of 32 | All, with a p99 of 18 ms | 5.8, 5.3 | 129, 93 |
| **Stop for longer each time, and begin at 8** | All of 20,000 a second, with a p99 of 4 to 7 ms (5 to 7%) | 4.9, 5.2, 5.6 (5.0, 4.9, 5.7) | 92, 106, 91 (149, 163, 172) |

The lower threshold matters because flushes are quick. At 8,000 a second none had 32 settlements, so gathering never began, and each settlement paid for a flush.

A timer of 5 ms was not built. The bank has none but its tick, and 64 connections would still get only 12,800 a second.

## What it costs

Under load a settlement's 204 can take 5 ms longer. Its refund, or the place that it frees, takes effect at the bank before that. A pool still waits for one beat in every 30 s, and more often at first.
`TestCallersThatWaitForTheirSettlementsSeldomWaitForTheBeat` holds that to one round in a hundred, where the old code waited in 999 of 1,000.
