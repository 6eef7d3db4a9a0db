# Feeding gates, and knowing that they have it

**Decision, which stands.** A keeper encodes each update once, into a *tail* of recent updates that all its gates read from. A gate that falls off the end takes a snapshot.
To tell when a revocation holds everywhere, keepers account for the leases that they gave out, and do not ask the gates.

## One tail, no queues

**The problem.** A keeper feeds many gates, and one that is slow must cost neither memory nor anyone's time.

A queue for each gate grows with the slowest. Reading the log again for each gate would make it settle conditions, such as a
repeated id, that need the state as it was. So applying an entry yields one update, marshalled once into a tail
that all gates share. A gate has only a place in it. One that falls off the end gets a snapshot, and then the tail again.

The tail must outlast a snapshot. An import adds about 6 MB a second, so its 128 MiB last some 20 s, against 14 s for a full
snapshot on a busy machine. That was too thin, so a gate that is joining now [holds the tail](joining.md). It also ends at 15 minutes, so that a quiet keeper's memory does not creep for long. That was three minutes, and the tail
was never kept on disk, until [gates began to restart from a copy](gate-copy.md).

## Enforcement

**The problem.** `revoke --wait` must not return while any gate can still decide on an older version. No keeper knows
every gate, and a gate that nobody can reach is exactly the one that matters.

Asking gates cannot work, so keepers account for what they gave out. Each records its proofs of the last 2 s, and from them
its *floor*: the lowest version on which a lease of its own lets a gate decide. When every keeper's floor has reached the version,
it is enforced. Otherwise 2 s from the acknowledgement does it, whatever happened. On five healthy regions it returned in 265 ms.

Three things looked unnecessary and are not:

- Proofs are recorded by connection, not by name. A gate that restarts keeps its name and may hold less than it last reported.
- A keeper has no floor for its first 2 s. Its last run may have granted anything.
- An account counts only if it was asked for after the acknowledgement. So keepers poll and do not gossip, which also
  keeps lists of gates from crossing regions often while nobody looks.

## Bytes that grew with gates

From 10 gates to 100, each added 900 bytes a second between regions, and we had reckoned accounts at under half of that. So we counted the bytes of every link between
regions by its lane, with two keepers a region, idle and at 4,000 calls a second. In KB a second, under that load:

| | Control | Entries | Census | Gates' own lanes |
|---|---|---|---|---|
| 10 gates | 482 | 273 | 20.4 | 0 |
| 40 gates | 478 | 269 | **35.8** | 0 |
| 10 gates, now | 476 | 263 | 16.2 | 0 |
| 40 gates, now | 477 | 266 | 14.7 | 0 |

Only the census grew, by 500 a gate, idle or not. We had counted a gate in the accounts of its own two keepers. But one that starts with the cluster dials
all ten, and each lists it for ten minutes, which is longer than any of these runs.

Now a keeper that nobody is asking polls another at most every 2 s for each gate in its last account. Whatever the number of gates, all lists together
then come to under 2 KB a second; the other 14.7 are pings. The price is that what `status` last heard of a region that is cut off may be older: 40 s with 20 gates there.

## The answer to Enforce

This adds to [the manual](../../docs/api.md).

```json
{"gates": [{"name": "eu-west/gate-0", "applied": true, "afterMs": 53},
           {"name": "us-east/gate-0", "afterMs": 2004}],
 "unaccounted": ["us-east/keeper-0"], "waitedMs": 2004}
```

A gate without `applied` lacks the version, but refuses calls until it has it. A keeper is `unaccounted` if it could not be asked, had just started, or gave a lease to a gate that never caught up.
Its gates may be missing from the list, but `Enforce` has then waited the full 2 s, so the answer is still safe. A version that was lost, as in a restore, gets `failed_precondition`.
