# Where the keepers' time went

**This no longer stands as written.** It tunes the keepers of [the first design of quota](escrow.md), in which they held every account and reviewed it. The decision was to save the ledger as one row for each entry of the log,
and to review fewer accounts. [The second design](quota-second-design.md) moved that work to the gates, and [keepers-waking](../decisions/keepers-waking.md) is the later work on keepers.

Keepers were over a quarter of the whole system's CPU on the stream, and the whole gap to nginx over HTTP. Figures here are from a shared machine, with all 120,000 tenants,
5,500 sessions and 50 changes a second, but 500,000 keys and 350,000 calls a second. They are means over the last minute of 80 s, of single runs, which differ by a tenth
when nothing has changed. So the shares of a profile are the better evidence.

| | Five keepers, cores | Saving the ledger | Serving gates | Reviews |
|---|---|---|---|---|
| Before | 2.22 | 21% | 8% | 8% |
| Pages | 1.87 | 5% | 10% | 9% |
| Fewer reviews, overlapped misses, and quieter sockets | 1.74 | 5% | 8% | 6% |

## A row for each account

Each move rewrote its account's row, 9,000 a second in each keeper. Marshalling took 7%, finding the row's place in the memtable 9%, and compaction 5%. All five keepers
compacted at the same moment, too, which on one machine was the worst stall that we had seen.

| Option | |
|---|---|
| Write changed rows only now and then, and let the log replay the rest | Most accounts change within a minute, so that is one batch of 80,000 rows, and we estimate 300 ms in which nothing is acknowledged. |
| A rolling checkpoint, and a journal of moves | Each row would stand at its own index, and a replay would have to know what to skip. That is a second way to apply the log. |
| **Pages** | Chosen. One row for each entry, with the accounts that it changed. A later record replaces an earlier, and the oldest page goes once there are three records for each account. |

Keys only rise, so there is nothing to sort. Pages go by entries and not by batches, so every keeper still has the same rows, and the tests that compare them stand. The
price is a ledger three times as large, on disk and in a keeper's snapshot.

## Reviews that could find nothing

We counted reviews by their cause, in virtual time. Half of all wants for limits by the second asked for one, 27,500 a second, and they led to 400 moves. The test for "nothing
amiss" was a rough copy of the test in the code that plans moves, and so asked for reviews from which no move could follow. Now both use the same conditions, and they ask for 1,300. Admission moved by 0.06 points at most.

*Wrong guess:* that reviews were mostly spinning on moves in flight. They did, and no longer do, but the profile did not change.

A want was also a chain of six cache misses. Sixteen now take each step together, as calls do in a gate, which took serving from 11% to 8%.

## What is left, and what we left alone

About one core of the five keepers does not depend on tenants at all. It is waking up: some 1,700 reads and writes and 130 syncs a second in each, by our count, at about 100 µs apiece in a virtual machine.

| With 1,000 tenants, 20 s | Cores | A session's p99 |
|---|---|---|
| As it is | 1.09 | 301 ms |
| The leader gathers for 30 ms, not 15 | 0.93 | 313 ms |
| A gate gathers sessions for 30 ms, not 10 | 0.93 | 311 ms |
| No report ahead of the tick for a keeper that waits to acknowledge | 0.98 | 330 ms |

Each buys about a hundredth of the whole system with slack that we do not have: on separate machines that p99 was 386 ms, against a bar of 400. `GOMAXPROCS=1` saved a fifth of a
keeper and 2 saved a seventh, but then a compaction or a snapshot stands between a gate and its slices.
