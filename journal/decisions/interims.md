# What a gate's crash loses of the bill

**Decision, which stands.** Every 750 ms a gate tells its keeper how its open parts stand. If that lane ends, the keeper saves those *interims* as items, which a bill ignores once it has the part itself.

**Problem.** A busy gate seals its counts every 14 s, since a row for each tenant is what reporting costs. A crash lost all that came since.

## Options

| Option | Why not |
|---|---|
| Seal and send a part every 750 ms | Not built. It makes about five times the rows, and each must be read twice, held and summed by a keeper. After an outage they would all be items, which are rationed and kept for 430 days. |
| Keep the counts in a mapped file | Not built. It helps only if the gate returns with its folder. |
| Enter a draft as the part, once the gate is proved dead | Not built. A stale draft would shut out the real part on the gate's disk, and a loss of power proves nothing. |
| **Save it as an item, and leave the part's number free** | Chosen. A bill already counts an item once, at its largest, and not at all if a sum has its part. So it is safe whether or not the gate is dead. |

The one new rule is at the gate: a row that an interim has named is sealed in that very part.

## What it costs

`BenchmarkARound` is 13.5 s of one gate at 100,000 calls a second, from 120,000 tenants in Zipf's proportions. These are three runs each, on three cores of a busy machine.

| Step | A round without interims | With them |
|---|---|---|
| A look-up in a map for each row | 47 to 56 ms | 204 to 268 ms |
| The row's place kept in the meter's own cache line | 41 to 53 ms | 184 to 195 ms |
| Rows and names fetched 64 at a time, and the idle hour's lines passed over | 25 to 32 ms | 93 to 102 ms |

So a gate spends about 50 ms more in 13.5 s than it did, which is 0.4% of a core, and sends 0.5 MB a second. TLS and the keeper's side were not measured. The keeper only keeps the bytes, unless the lane ends.
**The wrong guess** was that the map was the cost. It was the misses, which the meter's atomic swaps kept from overlapping.

## What it gains

Five gates each took 1,000 to 2,000 calls a second from 4,000 tenants, and were killed at random moments. The figures are the seconds of calls that the bill lacked.

| Build | Each gate |
|---|---|
| 526698ad | 0.46, 0.75, 5.5, 6.1, 10.0 |
| With interims, in two runs | 0.11, 0.12, 0.16, 0.25, 0.47, 0.56, 0.57, 0.64, 0.72, 0.73 |

No bill had more calls than were allowed, before or after the gates started again. If the gate's keeper fails with it, the loss is still up to 15 s.
