# One path from a read's bytes to the answers' bytes

**Decision (it stands).** Every front decides through one path, `Gate.CheckAll`, which takes a batch through flat passes. There is no second path for usual calls.
Only the stream's codec has a short cut (`gate/wire.go`), which tests hold equal to package `batch`.

**A decision is 1.45 times as fast, and the aim was over twice.** With a bucket and a month that is 1.5, and with eight limits 1.5 to 1.7.

## The problem

Deciding was about 40% of the whole system's CPU at 2M calls a second, and took 2.6 µs on the stream. Its roofline was put at 0.33 µs: 0.05 for hashes,
0.05 for misses, 0.08 for sockets and 0.15 for logic. A prototype of a second path, for calls with a key and one limit of a second, had halved it in a live cluster on another machine.

## How it was measured

    go test ./internal/gate -run xxx -bench Plans

That has the lab's tenants, rules and calls, with 40M keys and 5M sessions, in reads of 128 calls. It decodes, decides, charges, counts and encodes.
The machine was a virtual AMD EPYC whose other cores were all busy, and one build's time moved by 40% from minute to minute. So builds ran at the same time, and
**only ratios mean anything.** With all builds on one core, those repeat to about 2%. The machine has no counters, so instructions were counted with Valgrind.

| ns for each random place in 1 GiB, fetched 64 at a time in a tight loop | One line | Three adjacent lines |
|---|---|---|
| On huge pages | 27 | 61 |
| On 4 KiB pages | 93 | 97 |

A call touches about six such places. By the profile, a third of its time is still waits for memory.

## One path or two

| ns a call, with one limit of a second | |
|---|---|
| Before (eb2e1140) | 2,015 |
| **The one path, flattened** | **1,482** |
| The prototype's second path, not counting the calls that it leaves to the first | 1,180 |

The second path is a fifth quicker. But it needs AVX-512, and has no buckets, months, second limits, hosts, shadow rules, JWTs or held calls. Each of those would have to be written twice,
and would use up some of its lead. Deciding is now a quarter to a third of the gates' CPU at 1M calls a second, so that lead is worth about 6% of a gate. It was not built.

| ns a call | Reads of 128: before | Now | One call at a time: before | Now |
|---|---|---|---|---|
| One limit of a second | 2,087 | 1,478 | 3,535 | 3,245 |
| A bucket and a month | 2,642 | 1,843 | 3,895 | 3,506 |
| Eight limits | 5,564 | 3,278 | 7,401 | 4,977 |
| One rule for each of 10,000 tenants | 1,726 | 1,226 | 2,533 | 2,433 |
| 200 rules for each | 1,943 | 1,340 | 3,275 | 3,165 |
| One limit, without AVX-512 (another sitting, in which it took 1,545 with) | 2,340 | 1,678 | | |

The worst gap was the number of limits. Each one more took 500 ns, and now takes 260.

## What each change gains

| Taken out of the finished path | Time |
|---|---|
| Reading the usual call straight into the gate's terms | +5%, +6% |
| Classifying a path's bytes together | +4%, +4% |
| Writing an allow straight into the message | +2%, +4% |
| Accounts on huge pages | +2%, +2%; with a bucket and a month +4% |
| Fetching a batch's accounts in tight loops, and not each a few calls ahead | +4% |
| Fetching its keys' slots in one tight loop, and not four at a time | +2%; one at a time, +10% |
| Fetching a bucket's terms only for the first call of a second | +2% with buckets, which is at the noise |
| A check's short lists inside the check | about +3% with cold caches, which is within the noise of those runs |

The rest, about half of the gain, was not timed piece by piece. It is one sweep of the rules for a whole batch, accounts that begin at a cache line so that a
charge reads three, one hash for a key's slot, an amount that is not printed and parsed again, and structs that are filled in place. arm64 now fetches ahead too. It was tested under emulation, and not timed.

Two more came from the profile of a live cluster.

| | Before | Now |
|---|---|---|
| CPU for each session that a gate takes in (`BenchmarkSessionChurn`), with rebuilds that copy less | 2,062, 2,401 ns | 1,271, 1,687 |
| The same, also fetching an update's slots together | | 1,107, 1,515 |
| Growing stacks and resuming calls after loans, with a few goroutines kept for that; one profile each, of builds that differed in more | 2.8% of the gates | 2.0% |

## What failed

| | Result |
|---|---|
| Writing a varint with one store and no branch (eec83775) | An answer took 670 instructions, against 420. |
| Beginning each mapping at a huge page (0ec6b430) | Nothing for a decision, and 2% for a new session. |
| Fetching an account while the calls before it are charged (67b0f23e) | 4% slower than waiting for all together. |
| Batches of 16, 64 or 128 calls, in place of 32 | +1%, +1% and +3%. |
| Two or four lines of a key's slots, or of a tenant's record, in place of three | Within 2%. |
| Real loads in place of prefetches | +2% with one limit, and −4% with buckets. A load needs an address that is still mapped. |
| Fetching the next check's own memory | 1 to 3% less when cold, and up to 2% more when warm. |
| Profile-guided optimisation, with the benchmark's own profile | 1.5%, which is within the noise. |

Accounts of one line with integer meters were not built. A charge's two other lines are adjacent or on the same page, and the meter is 4% of a decision. Other arithmetic would have changed every tuned figure of quota.

## What is left

A call takes about 5,100 instructions beside its hashes, where it took over 6,300, and no function has over 4% of the time but the one that waits for memory.

| Rules | Charging | Keys and sessions | Hashes and tokens | Tenants and limits | Checking the call | Encoding | Decoding | Counting | The rest |
|---|---|---|---|---|---|---|---|---|---|
| 20% | 18% | 13% | 8% | 11% | 6% | 6% | 5% | 4% | 9% |

**At 1,000 calls a second none of this matters.** A gate then takes about 125 µs a call, before and after. Go's scheduler is 43 of them, the socket and HTTP/2 28, and deciding, with cold caches, 17.
[One processor](keepers-waking.md) is what would cut that, and a gate's loops need several.

## Wrong guesses

- **That a prefetch overlaps with the work after it.** Spread among other work, each stalled for about 100 ns. We take it that the core waits for a walk of the page tables, and overlaps only those that it sees together.
- **That the logic could be done in 0.15 µs.** Each piece that was rewritten came out at nearly twice the instructions that had been estimated for it. Bounds, slice headers and write barriers add up.
- **That the first benchmark was fair.** Its tables were too small for huge pages. Then it put the keys that it called last, where they lay furthest from their first slots.
