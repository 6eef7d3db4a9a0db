# Joining a busy cluster

**Decision, which stands.** While a keeper or a gate is loading a snapshot, the others keep the log that it will need next, up to a bound. So one snapshot is enough, even under heavy writes.
A gate's snapshot also has an encoding of its own, which makes it smaller.

## A snapshot that is out of date on arrival

**The problem.** An import writes 6 MB a second, and the log keeps 128 MiB: about 20 s. A keeper's snapshot takes 34 to 41 s at full size. So
the entries that follow it were gone when it arrived, and the keeper pulled another, for as long as the import lasted. A gate and the tail were the same.
25,000 sessions a second write 1 MB, which left two minutes. Both were reproduced in small, by holding a snapshot up while more than that was saved
(`TestOneSnapshotWillDo…`, in `replog` and in `keeper`).

**What was done.** Those who join are waited for, up to a bound.

- A keeper says in its reports that it is joining, and every keeper then keeps up to 256 MiB more of the log that it lacks. It must be
  every keeper, since the joiner fetches from whichever is nearest at the moment. While they do, imports and large edits [book](booking.md) four times their usual time.
- A gate holds its keeper's tail from the start of its snapshot until it has caught up, to three times the usual size.

By arithmetic, under a full-speed import and 25,000 sessions a second together, a keeper now has about 110 s and a gate 55 s, where each had 18.
Under the sessions alone a keeper has five minutes, and a gate the three that a keeper gives it. Past that they start again, as before.

On five real regions, with 1 MiB of log retained and an import running, a keeper was wiped at 8M keys. Before, it had pulled six snapshots and was not current after 30 s.
Now it took one, and 4.5 s; the import nearly stood still meanwhile.

**What failed.** At first the log was kept for any member in touch that lagged. `TestASlowStateDoesNotFillTheMemory` objected, and rightly: one slow region would
then have cost every other keeper 256 MiB, and slowed every import.

Keeping more log always would cost that memory always. Having the joiner spool the log to its disk beside the snapshot needs no bound, but it
is a second way into Raft's log, and was not built.

## A smaller snapshot for a gate

**The problem.** A new gate must be ready in 20 s. Its snapshot was 1.06 GB, and over a link of 34 MB/s it took 39 s: 31 for the bytes, and
we think most of the rest with the link idle, while the gate compiled rules.

**What the information allows.** Of 40M sorted ids each holds 13.0 bytes, which is 520 MB. Profiles add about 1.7 bytes a key, the ids of sessions
80 MB, and naming each session's key by its rank another 14. So nothing can be under about 680 MB, which on that link is the whole 20 s.

**What was done** (`internal/part`). Hashes go as they are, but for the first four bytes of a key's id, which go as a gap. Gaps, profiles and
expiries are split into planes of bytes, and zstd takes each plane, the sessions' keys, and all that is text. A keeper packs one part while it reads the next,
and sends rules between keys, so that the link stays busy.

`steady`'s data at a tenth (4M keys, 500,000 sessions, 30,000 rules), and a new gate through a throttle on loopback. Four cores of a shared machine ran the cluster too.

| | Before | After |
|---|---|---|
| Bytes | 100.7 MB | 76.1 MB |
| Loading at 34 MB/s | 3.45 s, 2.97 s | 2.52 s, 2.67 s |
| Unthrottled | 1.79 s, 2.05 s, 1.20 s | 1.33 s, 0.98 s, 0.93 s |

At the density of 40M, a key takes within 2% of its information (`TestAKeyTakesLittleMoreThanItMust`). Full size was not run. It should be about 750 MB:
**22 s on that link, and the bar needs 38 MB/s,** where it needed 60.

**Left.** Sessions still name their keys in full, some 60 MB, since a gate cannot find a key by its rank and a keeper would have to sort 5M sessions for each snapshot.

**One connection's limit** was not lifted. A plain download was as slow as the feed, and at a round trip of 3 ms no window explains 34 MB/s: the
limit was probably the tunnels' own cores. Several connections might or might not help there, and loopback cannot tell, so none was built.
