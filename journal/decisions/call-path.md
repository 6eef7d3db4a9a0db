# What a call costs outside quota

**Decision (it stands).** There is still [one path](flat-passes.md), through the same structures. Its waits for memory are now filled with other work.
**That made it 1.14 times as fast in paced turns, and the aim was several times.** What is left is about 5,000 instructions, spread evenly, and cutting a few hundred changed nothing that we could measure.

## How it was measured

`go test ./internal/gate -run xxx -bench Plans` has 40M keys, 5M sessions and the lab's tenants, rules and calls, in reads of 128. For these figures charging was cut out, and the heap was on huge pages.
The machine was a busy virtual Zen 5, where one build's time moved by half within minutes. So builds took turns of 40 ms on one core, and each figure is the median read.
Copies of one build mostly agreed within 2%, and sometimes only within 8%. Instructions were counted by stepping through one read.

| ns a call, two copies of each build | Hot loop | A sleep of 1 ms before each read | Caches emptied before each | One call a read |
|---|---|---|---|---|
| Before | 782, 786 | 1,039, 1,041 | 1,513, 1,515 | 2,053, 2,044 |
| Now | 662, 664 | 915, 921 | 1,403, 1,413 | 2,143, 2,094 |
| Before, in another sitting | 767, 767 | 972, 969 | 1,429, 1,412 | 2,003, 1,933 |
| Now | 652, 649 | 850, 834 | 1,323, 1,339 | 2,073, 1,963 |
| Before, with two limits | 937, 921 | 1,396, 1,292 | 1,797, 1,783 | 2,203, 2,223 |
| Now | 751, 790 | 1,130, 1,185 | 1,544, 1,723 | 2,273, 2,253 |

A lone call is 2 to 4% slower. The lab's paths have no capitals and its keys are short. [Calls that have either](patterns.md#results) gained much more.

## What each change gained

Each was added to those above it, with charging left in. There are two sittings, and most differences are near the noise.

| | Hot loop | Paced |
|---|---|---|
| One list of probes for all blocks, hashes of a path's start with no branch, and no search for a path's ends unless a rule has a suffix | −6%, −5% | −3%, −11% |
| A key's first six slots compared with no branch, and those further on fetched together | −10%, −9% | −5%, −2% |
| Method, address and path read without a branch to guess or a struct to copy | −1%, −6% | +3%, −5% |
| A bucket's first four entries read with no branch | −7%, −11% | −7%, −2% |
| Facts and limits read while the next link is fetched | −1%, −7% | −1%, −1% |

## What failed

| | Result |
|---|---|
| Fetching a batch's 75 KB of checks as a turn begins | Nothing when paced, and −2% with empty caches. |
| Fetching the path's 75 KB of code likewise | Nothing when paced, and −6% with empty caches. Both together gave −8%. |
| Batches of 16, 64 and 128 | +10%, −1% and +2% when paced. |
| Listing all blocks' folders and ranges first, to hash them in two flat loops | Nothing. |
| Varints with one store, and a session's id in hex eight digits at a time | Nothing. |
| Probes that point at their buckets, with no list of blocks | 200 fewer instructions. −4% with everything cached, −2% in a hot loop, and nothing when paced. |
| Profile-guided optimisation, and `GOAMD64=v3` | Within the noise. |

The code of these is kept as patches: [the flat loops and the varints](../tried/flat-sizes-and-varints.patch), which is against 0331efd6 and has the changes that were kept too, and [the probes](../tried/no-block-list.patch), against be1a9d04.

## What stands in the way

| ns a call | |
|---|---|
| One read again and again, so that no load misses and no branch is guessed wrong | 515, or 324 at the best moment, probably with the core's other thread idle |
| All of the data, in a hot loop | 660 |
| Paced | 890 |

So **memory and branches together are a fifth of a hot loop,** and one record for all of a tenant's data could win only a part of that. Its guards, limits and flags lie in one already.
The profile, the tenant's place and its id are three of about sixteen lines that a call fetches, and all fetching was 8% of the time.

A paced turn pays 14 µs more for its first batch, or 60 with empty caches, and 100 ns more for each later call. So a reader that stays on a core of its own may gain more than any change here.

| Instructions | Rules | Hashes and tokens | Decoding | Encoding | Lookups and fetching | Checking the call | Limits | Lease, counting and glue |
|---|---|---|---|---|---|---|---|---|
| About | 1,250 | 650 | 400 | 450 | 600 | 500 | 250 | 850 |

No line of source has 2% of the time. Most instructions are bounds, slice headers, spills and the tests of features that a call does not use.
To halve them would take a second path that knows only the usual call, or assembly. The general structures are not the cost: filling and resetting them is under a tenth.

## Wrong guesses

- **That a paced gate is slow because its data is cold.** Its profile has the same shape as a hot loop's, and one read repeated, with all of its data cached, still takes 180 ns more when paced.
- **That bigger batches would pay** once their passes were cheap. They share each wait among more calls, and have more checks to bring back into the cache.
