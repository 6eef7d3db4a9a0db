# Tenants and rules as flat records

**Decision (it stands).** A tenant, with its limits and its rules, is one record without heap pointers, in an arena outside the
collector's heap. Large rule sets add a few more blocks, kept like a log-structured merge tree. A batch takes all of its calls
through each link of the chain from key to rule before the next link, and hashes its keys sixteen at a time.

## The problem

A profile of 85b82f1 on `steady` put 2.4 µs of a gate's 4.7 in the policy: the tables' misses, the chain of pointers from a key to its
tenant's rules and limits, the rules, SHA-256 and validation. The same pointers were 950,000 of the heap's objects, and while the collector
marks, deciding takes nearly twice the CPU ([tail.md](tail.md)).

## How it was measured

On a shared 32-core virtual machine, two runs of one benchmark differed by 40%, which hid every change but the first. So each variant of the package
was compiled into one program under its own import path and loaded with the lab's full-size data. The variants took turns of 2,048 calls, 300 times, and the
figure is the median of their ratios. That repeats to about 1%. For one variant by itself:

    go test ./internal/policy -run xxx -bench 'Steady|HoursOfEdits' -cpu 2

| A call in a batch of | 1 | 8 | 32 |
|---|---|---|---|
| 85b82f1 | 1 | 1 | 1 |
| Flat records on the heap, limits still objects (5ea7788) | 0.81 | 0.60 | 0.57 |
| **Off the heap, with limits in the record** | **0.64** | **0.50** | **0.48** |
| The last, in ns on that busy machine | 1,830 | 960 | 670 |

| Taking one thing away from, or adding it to, the second row | Time, in a batch of 32 |
|---|---|
| Without the AVX-512 lanes (the standard library uses this processor's SHA instructions) | +9% |
| Without the two middle stages of a search, which fetch an index's entry and then the rule | +8% |
| With no limits to follow pointers to | −11% |
| With that, and records on huge pages | −21% |
| With fewer copies of structs, and a search's scratch space inline | −1%, so it was dropped |

| At full size | 85b82f1 | Now |
|---|---|---|
| The policy's part of the heap | 81 MiB in 950,000 objects | 11 MiB in 6,000 |
| A whole collection | 25 ms on four cores | 2 ms on two |
| Tables of keys and sessions | 1,756 MiB | 1,425 MiB |
| Tenants, rules and limits, off the heap | | 43 to 58 MiB, and 113 at the peak of a move |

In a running cluster, with `steady`'s full-size data at 600,000 calls a second on twelve cores, one run of each with the same lab:

| | 85b82f1 | dac771e |
|---|---|---|
| The policy in a gate's profile, with all prefetches, for each decision | 2.4 µs | 1.3 µs |
| A gate's memory | 2.18 GiB | 1.85 GiB |
| Wrong answers among 24M | 0 | 0 |

The whole system went from 93,000 decisions a CPU-second to 123,000, but that includes every other change between the two. Quota's holder was then 40% of a gate.

## Where records lie

- **One object without pointers for each tenant, on the heap** (5ea7788). It is simple and needs no care about lifetimes. But the heap is on 4 KiB pages, so
  each record costs a walk of the page tables, and 120,000 objects are still marked in every cycle.
- **Large chunks on the heap.** Any string that a caller kept, such as a tenant's id as a map's key, would pin a whole chunk. It was not built.
- **Free lists by size, off the heap.** A wrong free would be a wrong answer, and tenants that all grow leave each size behind. It was not built.
- **An arena that is only appended to, and replaced when a third is waste** (chosen). A move is an ordinary edit of a few hundred tenants with each update, so
  readers need nothing new. Each view holds its arenas, and the collector unmaps one when the last view of it is gone, as it already did for the tables.

The price is one rule, which `tenant` states: nothing that leaves the package may point into a record. A verdict therefore has copies of its
rule's id and its limits' names. Tenants' ids stay on the heap, packed, because callers keep them.

Four hours of edits at 50 a second, to 120,000 tenants with 300,000 rules, played as fast as they go:

| After hours | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Resident after a collection, MiB | 69 | 76 | 76 | 76 | 76 |

## The index

Rules were filed in pages that an edit copied on write, which took an object or two for each rule and special cases for crowds of rules under one
guard. Now a block is built once, by a counting sort, and never changed. Rebuilding a tenant's only block for every edit would be simplest, but for 100,000 rules
that is 10 MB an edit. So an edit rebuilds only the newest 4 KiB, marks deletions from older blocks in a bitmap, and merges blocks whose sizes are within a
factor of 32. Deleting 50,000 rules that share a guard fell from 1.0 s to 21 ms, and the special cases are gone.

A prototype had put a sieve of methods and prefixes in front of each tenant's first four rules. One index for every size of set does the same work with one
mechanism: a small block's filter is in the record's own cache lines.

When several rules match, the one with the least id is now named. It used to depend on the order in which a gate had met them. The property test
holds that name against cedar-go, through random edits, for every earlier version of the set.

## Memory

The tables are most of a gate, so they are now rebuilt 72 to 84% full, where it was 55 to 72%. That saves 330 MiB. It cost 1% of a decision, and fetching 128 bytes
from a key's first slot, in place of 65, gained 3%. The price is paid by unknown keys, which look at 7 to 20 slots where it was 3 to 7, and by an import, which rebuilds shards more often.

What is left on the heap is quota's, some 200 MiB at full size. A gate used to let its heap triple between collections, which would now take it past 2 GiB.
It grows by 64 MiB and half of what is live.

## `hugeheap` is deleted

[It has since come back](gates-waking.md#huge-pages). It moved the heap to huge pages, and was to stay only if it gained 10%. Two regions of `steady` carry the same traffic as two others, so one of each pair ran without it in the same
run, and a second run swapped them. This was at full size, with 600,000 calls a second on twelve cores.

| CPU without it, over CPU with it | Each pair | Mean |
|---|---|---|
| Gates, with tenants on the heap | 1.18, 1.07, 1.10, 1.06 | 1.10 |
| Gates, with tenants off the heap | 1.02, 1.06, 1.08, 1.05 | 1.05 |
| Keepers that do not lead, on two builds | 0.96, 1.15, 1.07, 1.09 | 1.06 |

That is about 6% of the whole system. A machine with transparent huge pages set to `always` should get it back without any code; we did not measure that.

## Wrong guesses

- **That stalls in the profile were copies of structs.** `perf annotate` put 45% of one function on a 16-byte copy. Removing it and its like gained 1%: those
  instructions were only where the core waited for earlier misses.
- **That a prefetch is free.** A third of the policy's time is now in the prefetch instructions themselves. We take that to be walks of the page tables and a full queue of misses, but
  the machine has no counters to confirm it. What helped was touching fewer pages.
- **That the first test of moves could fail.** It passed with a move that left rules behind, since the old addresses were mapped again at once. It now checks that a view holds all that it points at.
