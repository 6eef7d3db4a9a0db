# Imports and large edits, without delaying a revocation

**Decision, which stands in part.** The log has no priorities. A revocation stays fast because every other kind of write may have only a little in the log at once, and an import saves its progress with each batch.
The separate throttles described below have been replaced by [one fair queue](queue.md).

**The problem.** 40M keys must load in 10 minutes while revocations are acknowledged within 1 s. The log is one
queue and is applied by one goroutine, and a proof waits for all that is committed to be applied. So whatever is slow
to apply delays revocations, and past 1.7 s takes the lease from every gate at once.

**The choice.** No priorities in the log. Each kind of write (revocations, small edits, bulk, sessions) has a small
throttle of its own at the keeper that takes it, so a revocation finds ahead of it only what those let through. Pebble's own
stall is set out of reach, and an import waits instead while compaction is behind. An import's progress is a row in the
state, written with each batch, so it resumes at any keeper, and a batch sent twice undoes nothing done since.

Figures are from a shared 32-core machine, mostly at a load average of 70 to 110.

| Step | Result |
|---|---|
| First version, 20,000 keys a batch, each of a random tenant | 186,000 keys a second. The keeper that took the stream spent 5.7 µs a key looking up profiles. |
| Writing a batch in order of id | 10M keys applied in 11.9 s, from 26.3 s. Seven eighths of the time had been in the memtable's skip list. |
| That, and remembering profiles for the stream | About 310,000 a second at best; 40M keys in 181 s; no gate went stale; revocations p99 493 ms. |

The keeper that takes a batch replaces known profiles by their numbers, so those look-ups happen once, beside the
log, and not on every keeper inside it.

**What failed.**

- In that run one revocation took 15.9 s, and never reached the log meanwhile. It shared an HTTP/2 connection with the
  import, whose unread batches filled the connection's window: by default that is no larger than one stream's. With a
  larger one, the slowest revocation during an import of 4M keys took 384 ms.
- Throttles first counted bytes, and bytes are not the cost. One edit of 50,000 `expireKey` is under 2 MB, and its cold reads
  took 6 s to apply: gates refused for 3.8 s. Now an edit may read 1,000 keys, and throttles count reads too
  (`store.Cost`). Five such edits at once, one at each keeper, left revocations at 240 ms.
- Five edits of 50,000 puts at once also made every gate stale, with revocations at 3 to 4 s. The bound is now 20,000.
  Five of those delayed a revocation to 0.7 s (tenants) and 1.3 s (keys), and nobody went stale.

**Then.** Five edits of 20,000 limits at once took 2.4 s to apply on that machine, and gates refused briefly.
Throttles are each keeper's own, so they add up over keepers. Keepers now [book their turns](booking.md) as well.

## The protocol of an import

This adds to [the manual](../../docs/api.md), and is true of 0.2.0.

`Import` loads many keys, and can resume after a failure. It streams both ways, so it needs HTTP/2. [`tollgate key import`](../../docs/cli.md#importing-keys) does these steps for you.

1. Send the import's `id` and no keys. The answer has a `round`, to put in every later request, and `saved`, the number of keys to skip. That is zero unless this import stopped in the last 24 hours.
2. Send batches of up to 100,000 keys and 20,000 profiles (a tenant with a set of scopes), without waiting for answers. Each is saved whole or not at all, and answered in order with the number saved so far. A bad batch ends the stream.
3. Once every key is saved, send `finish`. The id's next use then puts every key again.

An import overwrites a key that exists, tenant and all. With `compare`, a batch that would take another tenant's key fails, and `changed` counts the keys whose scopes or expiry were replaced.
To check that a resumed import skips the same keys, send a `digest` of the input so far with each batch, and compare the one that comes back.

## Where an import stops

This adds to [the manual](../../docs/cli.md).

The import stops, and names the line, at any of these:

| It finds | What to do |
|---|---|
| A key of under 16 characters, or text that looks like a heading, a row, a note or a masked key | Delete the line. If your keys really look so, or may have `...` in them, add `--allow-weak-keys`. `NULL`, `api_key` and the like are refused even then. |
| A key that another tenant has | Delete the line, or add `--allow-moves` to move the key. |
| A key that an earlier line gave differently | Delete one of the two. To find these, the command takes about 60 MB of memory for each million keys. |
| A column that is not listed above, or no key at all | Rename the column or leave it out. Check the export. |
| An expiry such as `0` or `01/02/2030`, which has two readings | Write `never`, `now`, or the year first. |

Keys before that point may have been saved. The command says how many, and exits with 1 or 2. Run it again on the same input, and it resumes.
To resume after you have mended the file, give both runs the same `--id`. Two imports of different keys cannot share an `--id` while either is unfinished: the second is rejected.

Once an import has finished, running it again puts every key again. It warns of keys whose scopes or expiry it replaced, and of keys that were revoked before, which stay revoked.
If an answer was lost, or the run resumes another, it says for how many keys it cannot tell.
