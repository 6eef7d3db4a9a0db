# A gate's copy of the policy

**Decision.** A gate may keep a checkpoint and a journal on its own disk. It writes the keys and sessions from its own memory, and gets the rest of a checkpoint from its keeper.
A keeper must recognise the copy's last entry before the gate uses it. For empty gates, a keeper makes one snapshot and sends it to all that ask within 30 s. These stand.

## The problem

At full size a gate took 8 to 14 s to start, and over 30 s on a busy machine. A profile showed why. For each gate, the keeper spent 11 CPU-seconds on a snapshot, 7 of
them in one goroutine. The gate spent 17, half of it on cache misses, since keys come in order of id and go into the table in order of hash.
The bar is 5 s, after a crash as well as a clean stop.

## What to keep on disk

Only the last option was built. The figures for the others are estimates from the profile.

| Option | Against it |
|---|---|
| Write everything at a clean stop | It is of no use after a crash. |
| Keep the snapshot as it came, and the feed after it. Fetch a new snapshot when the feed has grown long. | It is the simplest. But loading costs the same 17 CPU-seconds, and 40 gates would pull 760 MB each every few minutes, for ever. |
| Merge the old snapshot and the feed, from disk to disk | The gate would need a second copy of the keeper's logic for which change replaces which. A new kind of change that it got wrong would show only after a restart. |
| Keep the tables in mapped files | The kernel would write back pages at will, and a write to such a page can wait for the disk. A crash leaves no one version. Compiled rules would not survive an upgrade, which is the commonest restart. |
| **Rows from memory, an outline from the keeper, and a journal** | Two sources for one checkpoint. |

The *outline* is a snapshot without keys and sessions. It is about 2% of the bytes, and stays in the feed's format, so a new release can read it. The rows are the other 98%.
They are written in the order in which they lie in memory, with the table's seed, so loading them writes memory in sequence: 2 CPU-seconds in place of 9.

The rows are read a piece at a time while updates go on, so they are of no one version. An update only sets rows, though, so replaying the journal over them gives the right result.
A checkpoint names the index that its journal must reach for that to hold. A torn end of the journal is otherwise harmless, since what comes before it is a copy of an earlier version.

## Trusting it

A copy is treated as a snapshot that lacks only its end, which the keeper sends if its tail has the copy's last entry. Until then the copy is not in the mirror, so no proof can apply to it.
The history tells apart clusters and restores. It does not tell apart two clusters that began from copies of the same disks, or one whose disks were all rolled back, and until now restarting
a gate had cured that. So each entry of the feed also carries the log's time, and the keeper compares that too.

Two things at the keeper would have made the copy useless, and we saw both only by trying. Gates stop before their keepers, so a keeper that had lost its tail in a clean stop was
always a few entries ahead. It now saves the tail. And the tail's three minutes are less than many a reboot, so they are now 15.

## Being dealt units in time

A new gate is ready only once it is in the roster of those that are dealt quota, and for a region's only gate that takes over 3 s. So a gate says that it is *starting* when it expects
to have loaded within that time, and a keeper lists it at once if its region has no other. A gate with neighbours gains little by that, and would strand their units meanwhile.

## The figures

All are at full size: 40M keys, 5M sessions, 300,000 rules, on `normal`. The gate had four cores to itself, and was its region's only one. Times run from starting the process to 200 on `/readyz`.

| A restart after SIGKILL | Time |
|---|---|
| Without a copy | 11.2 to 13.4 s |
| From a copy in the page cache | 3.0 and 3.9 s |
| From a copy that is not | 3.8 s |
| On two cores | 4.9 s |
| Under load, after SIGKILL, a clean stop, and the loss of its whole region | **5.8**, 4.4 and 4.2 s |

The last row is the time to the first decision in one run of 200,000 calls, 5,500 sessions and 50 changes a second, with the whole cluster and the lab on 12 cores. All 19M answers were right.
The 5.8 s misses the bar. Reading the copy took 5.5 s of it, against 3.8 for the other two, and we did not find why.

The copy is 1.16 GB. Writing the journal takes 0.2% of a core at 5,500 sessions and 50 changes a second. A checkpoint takes 3.8 CPU-seconds, spread over 12 s, and at that load was due every six minutes,
which is another 1%, and 3 MB a second of writing. It now comes [after three to six](../measurements/one-size-further.md#checkpoints-at-different-times).

**It does show in the tail,** on one machine. In that run one gate was made to write checkpoints often. In those seconds its median p99 was 3.9 ms, against 2.7 in the others. But the two gates
with no copy rose as much, from 3.0 to 4.2 and from 2.5 to 3.5. So the cost seems to lie in what they shared, the disk and the cores, and not in the gate's process. That needs a run on separate machines.

**A wrong guess.** We first let the journal grow to a fifth of the checkpoint, or 14 minutes. Reading that copy took 7.4 to 8.2 s, mostly in growing the table of sessions. Now it is a twelfth, the
tables are filled while rules are compiled, and the collector runs less often meanwhile. Reading the longest copy then took 3.4 s, and 3.9 s on two cores.

## Empty gates

The keeper now reads the keys as four ranges on up to half of its cores, and writes the parts to a file that has no name. Each gate reads that file at its own pace. If the disk has no room to spare, each gate gets its own
snapshot as before. Sending every gate the same part in step needs no file, but the slowest gate would hold up the rest.

A snapshot is 762 MB, so a plain download at 1 Gbit/s takes 6.1 s.

| | Time | Against the download | The keeper's proofs meanwhile: median, longest |
|---|---|---|---|
| The keeper alone, to a reader that discards it | 3.7 s (before, about 8) | | 129 and 153 ms |
| Twenty such readers at once, each at 1 Gbit/s | 6.7 s | 1.1 | 131 and 185 ms; with none, 130 and 152 |
| A real gate on four cores, until it is ready, at 1 Gbit/s | 7.1 and 7.4 s | 1.17 and 1.21 | |
| The same at 60 MB/s | 14.1 s | 1.11 | |
| The same with no limit on the link | 6.1 s (before, 11.6) | | |

The download's time is the bytes over the rate of the throttle. The bar of 1.25 therefore holds up to about 1.25 Gbit/s, and is missed on a faster link. Twenty real gates did not fit on the machine.

## What is left

- Twenty gates at once needed twenty times the bytes from their keeper. They now [pass the parts to each other](passing-snapshots.md).
- On a fast link the gate's own work is the limit. Choosing a key's shard by its id and not by its hash would keep the writes in cache, but would let one tenant's ids fill one shard.
- At full load the tail's 128 MiB last a few minutes. A gate that is down for longer reads its copy in vain, and then takes a snapshot.

## Looking after the copy

This adds to [the manual](../../docs/config.md).

With `data`, a gate that restarts or crashes reads the policy from its own disk, and fetches only the updates that it missed. Keepers keep 15 minutes of those, or 128 MiB, which in a busy cluster is a few minutes.
If the copy is too old, damaged, from before a restore or of another cluster, the gate downloads a snapshot instead.

- **Allow 3.5 GB for 40M keys and 5M sessions.** The copy takes 24 bytes a key, 40 a session and a tenth more for updates, and there are two while it is renewed. A gate always leaves 256 MiB free.
- **Give each gate its own folder,** which only its user can write. The copy holds rules, limits and ids, but no secret. Its checksums find damage, and not tampering.
- **You may delete the copy, but not the files beside it,** which can hold quota and usage that no keeper has yet.
- If the disk is full, slow or missing, the gate goes on deciding, logs a warning and tries again later. `tollgate_gate_copy_current` is then 0.

## Starting many empty gates

This adds to [the manual](../../docs/sizing.md).

- **Empty gates that start together pass a snapshot to each other,** so their keeper sends only a few. Of forty at 40M keys, most took 14 to 40 s. Only a gate with `data` gives pieces, and it needs room for twice the snapshot and 256 MiB more.
- **Of fronts, and gates with no `data`, start at most 20 at once for each Gbit/s of the keeper's link.** It sends up to 48 snapshots at once, and breaks each off after three minutes. A gate resumes a broken snapshot if it reaches the same keeper again within 3 s.
