# Sessions are appended every 50 ms, and revocations at once

**The beat and the rule for revocations [have since changed](fewer-rounds.md), and the rest stands.** A proposal says how long it may wait. A revocation is appended at once. While sessions flow, everything else goes with them every 50 ms.
Ten gates and five keepers with almost no calls now take about two thirds of the cores of c367350c. **The bar was half, and these runs miss it.** They have too few keys to show [what compaction saves](churn.md), which is about 0.3 of a core more.

## The problem

With 5,500 sessions and 50 changes a second, and 1,000 calls (`lab/scenarios/scale/quiet.yaml`), the cluster took 3.5 to 4 cores. Little of that was the sessions' own work.
The leader appended every 15 ms, each gate's batch was an entry of its own, and every node walked every entry by reflection.

An append is about 40 messages and ten syncs over the cluster. On our virtual machine a message costs about 100 µs from sender to receiver, with the wake-up and the cold caches, and a sync about 600.
So an append is about 10 ms of CPU, and the 17 revocations a second cost 0.17 of a core if none may wait. Storing a session at 15 nodes need take only about 15 µs, which is 0.08.

## What changed

- **Haste** (`replica/gather.go`). Sessions are bulk, and whatever revokes is urgent. Other changes wait 15 ms as before, or 50 while there is bulk, so a script on an idle cluster is no slower.
  Until `upgrade finish` nothing is bulk, since an older keeper cannot mark its revocations.
- **Two cases in which a revocation still waits.** After 16 appends in a burst, revocations cause one in 15 ms, as they always did. And while most voters are over 100 ms behind, appends are [up to 100 ms apart](session-window.md#starved-keepers).
- **One beat for gates.** A busy gate sends its sessions at each multiple of 50 ms on the wall clock, and a keeper waits 3 ms for its other gates. So a region makes 20 entries a second however many gates it has. If clocks disagree, there are only more entries.
- **Unknown fields are found in the bytes** (`known.Plainly`), by a table of tags. It can only say that all is known. Anything else goes to the old check, so the two cannot disagree about what stops a node.
- **A gate populates a shard before it rebuilds it,** since a page that was read and then written faulted twice. In the runs below it also gave Go's monitor thread the timer slack that keepers have. That [spread to other threads](../audits/log-batching-attack.md#mended), and was taken back.

## Figures

Each row is one run on 11 cores of a busy machine, with 400,000 keys. The same build differs by a tenth between runs, so compare the neighbours in the last four rows.

| | Gates, cores | Keepers | p99: a revocation | Any change | A session |
|---|---|---|---|---|---|
| e50cd542 | 1.80 | 1.75 | | 311 ms | 328 ms |
| Haste, the beat, the table of tags and [fingerprints](churn.md) | 1.36 | 1.29 | | 346 | 385 |
| With the gate's last two changes | 1.31 | 1.21 | | 332 | 373 |
| c367350c | 1.77 | 2.20 | 369 | 362 | 373 |
| All | 1.55 | 1.37 | 291 | 334 | 371 |
| c367350c | 1.79 | 2.19 | 422 | 416 | 434 |
| All | 1.31 | 1.35 | 311 | 352 | 385 |

We did not run each change alone. These are the parts of the profiles that each one touches, in thousandths of a core.

| | Before | After |
|---|---|---|
| Fewer appends and entries: the log's disk, its messages and its core | 637 | 406 |
| The same: the schedulers of gates and keepers | 971 | 699 |
| The check for unknown fields | 118 | Under 20 |
| Starting sessions in the store | 209 | 38 |
| Rebuilding a gate's shards | 85 | 53 |
| The gates' monitor threads, which is within the noise | 123 | 102 |

**The cost.** With cores to spare, a session is acknowledged about 50 ms later, and a change that revokes nothing about 25.

## What is left

The profile is flat. About 0.7 of a core is gates waking for their clients' 4,000 small messages a second. Keepers spend 0.25 on syncs, 0.25 on applying, and most of the rest on messages, of which we estimate that a third are pings.

| Option | Result |
|---|---|
| A gate runs on one processor until it is busy (da51107d, reverted) | Gates took 1.04 cores against 1.31. But the regions' p99.9 was 8.7 to 14 ms against 6.8 to 7.7, in one run each, and a busy gate gains nothing. |
| Appends every 100 ms | Not built. A session's p99 would pass its bar of 400 ms. |
| Pings half as often | Not built. We estimate 0.06 of a core, and a pause of a second would then break idle lanes. |
| Generated decoders | Not built. The library still uses reflection to decode a `oneof`, but all decoding is 0.09 of a core at keepers. |
