# A large region's roster names the owners of its shards

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** From nine gates, and down to six, the roster numbers a region's gates as owners. Each shard goes to the number that ranks highest for it.
The owner is dealt the first 4 calls a second for each gate, and the rest goes round. A call [hops](hop.md) only if one of its limits is at most 12 a second for each gate.
[Learnt affinity](affinity.md) stays, and overrides the ranks. Owners have been shown to cut waits and records tenfold. They have not been shown to save CPU on one machine.

**The problem.** On 100 gates, learnt affinity allowed 55% for the first ten seconds, and with untagged keys the cluster collapsed. Gates spent their time passing single units of small limits.

## How much the owner keeps

In virtual time, with 20 gates a region and one in 40 of the tenants of `plans`: `go test ./internal/quota -run PrintOwners -owners 20`.
That leaves out the busiest 150 tenants, who send 46% of all calls and never hop. Each cell is the first 10 s, and then the next 10.

| Kept, and small up to, for each gate | Hopped | Waited for units | Records a call | Of a central counter |
|---|---|---|---|---|
| No owners | 0 | 44%; 30% | 1.95; 1.51 | 99.81; 99.91 |
| 2 and 8 | 58% | 2.6%; 0.7% | 0.28; 0.14 | 99.76; 99.91 |
| **4 and 8** | 58% | 3.6%; 1.2% | 0.28; 0.11 | 99.76; 99.91 |
| 8 and 8 | 58% | 9.1%; 4.5% | 0.42; 0.21 | 99.76; 99.91 |
| 8 and 64 | 92% | 0.3%; 0.4% | 0.05; 0.03 | 99.76; 99.91 |
| Everything | 95% | 0.06%; 0.03% | 0.001 | 99.77; 99.91 |

To keep everything is simplest, but three times as many of all calls then hop, and the busiest tenant, with 8% of them, lands on one gate.
4 leaves more of a small limit at its owner than 2 does. 8 became 12 so that a limit of 100 is small at nine gates, which changes nothing in this table.
The owner cannot keep all of a small limit and little of a large one, since no gate's part may fall when a limit rises.

## What comings and goings cost

Calls that were refused and that a central counter allows, in the 10 s around the event, of about 270,000. These runs came after other changes to trading.

| | Nothing | A join | A clean stop | A kill | From cold |
|---|---|---|---|---|---|
| No owners | 272 | 269 | 259 | 314 | 458 |
| Owners | 262 | 263 | 257 | 424 | 940 |

On real processes, `scale/owners.yaml` at 0.04 with fewer keys and rules: 20 gates in one region, 80,000 calls a second, and eight busy cores for it all. One run each.

| | First 10 s | Clean stop | Join | Kill | Waited | Records a second | A CPU-second |
|---|---|---|---|---|---|---|---|
| Before owners (e646fdb1) | 99.50% | 99.92% | 99.90% | 99.89% | 4.5% | 15,600 | 15,200 |
| Owners | 99.38% | 99.91% | 99.92% | 99.86% | 0.4% | 1,750 | 15,000 |

So a cold start refuses a little more with owners, and the cause has not been found. At 1,600 calls a second for each gate, a message holds about one charge, and costs what a loan does.
Only separate machines can show whether fuller messages win.

`scale/peak-failover.yaml`, cut down to 50,000 calls a second and 12 gates in each of two regions, gave no `stale` elsewhere and no wrong answer. **It missed its other bars in part.**
From 10 s after the death, 99.92% passed. The region returned in 4.7 s. From its start, 91.6%, 98.2% and 99.89% passed in each 5 s, and 99.89% after that, against a bar of 99.9%.
The p99s were 42 and 38 ms against a bar of 20, on a machine whose generator was late for a fifth of the calls.
With owners compiled out, the same seed gave 99.72% after the death, and 92.0%, 97.2%, 99.69% and 99.89% at the return. So the dip at the return is not their doing.

## Options that were not taken

- **A table of shards in the roster** adds 128 bytes for each gate to every roster. With numbers, a gate that replaces another takes the free number, and with it exactly the same shards.
- **Deleting learnt affinity.** Envoy, nginx and Caddy hash in their own ways, and cannot read a table. With 20 gates, 95% of their calls to small limits would hop. With learning, 0.01% hop or wait.
  In an owned region a gate tallies the calls that clients send it, since what it charges says nothing of routes.
- **Telling clients the learnt owners.** Clients would follow the roster and the roster the clients, so a new gate would never get a shard. They are told the ranks alone.

## Wrong guesses

- **What the owner keeps and what hops could be one number.** A limit just over it then had all of a region's share at the owner, and all of its calls elsewhere.
- **A book's `limit` is the limit.** For a bucket it is the burst. So buckets of 100 a second were dealt to owners while their calls stayed away, and a tenth of some held bursts were refused.
