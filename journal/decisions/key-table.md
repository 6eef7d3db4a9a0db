# The key table, and updates that readers never wait for

**Decision, which stands.** A gate keeps keys and sessions in flat tables outside Go's heap. An update is first published as a small patch, and then written in place, so readers never wait and never see half of one.

A gate holds 40M keys and 5M sessions in 3 GiB, takes hundreds of updates a second, and must show each
update whole or not at all. In a prototype we had measured that a flat table outside the heap holds the keys in
1.5 GiB, and that on the heap it doubles the collector's goal. That table never grew, forgot or changed under a reader.

All figures are from a busy shared 32-core VM, where a miss to memory costs 200 to 300 ns. Allow 30%.

    go test ./internal/policy -run xxx -bench FullSize -cpu 4

## Atomic updates

These were reasoned about, and only the last was built.

| Option | Trouble |
|---|---|
| A readers-writer lock | Every decision writes one shared cache line, and 10,000 revocations hold all readers for 2 ms. |
| A sequence lock | Readers write nothing, but spin for as long as the writer is descheduled. |
| Two copies | 3.5 GiB. |
| A version and an old value in each slot | Slots grow by half, for a history that matters for microseconds. |
| **A patch in the view** | An update is written twice, once to a map. |

The writer publishes the new version with a patch that holds all that it touches, writes the same in place, and
publishes again without the patch. A reader checks afterwards that its view is still the published one. Tenants go through the
patch too, so an update costs nothing for the 120,000 that it does not name. Taking out either the
first publication or the reader's check makes `TestReadersSeeWholeVersions` fail within 0.1 s.

## Growing and forgetting

Deleting from a linearly probed table moves rows under readers, or leaves tombstones. So nothing is deleted. An ended
session is one that expired in 1970, and a shard that fills up is copied, without its dead rows, to a mapping that fits
the living ones. That one operation is growth, shrinking and expiry.

- There are 64 shards of about 24 MiB: large enough for huge pages, and growing takes 2% more memory, not 100%.
- Shards fill at one rate, so with one load factor they would all grow within the same few updates. Each is rebuilt to
  its own, from 55% to 72% ([now](flat-policy.md) 72% to 84%).
- Nobody can tell when the last reader has left the old mapping, short of making every reader announce itself. So its pages
  are given back at once with `MADV_DONTNEED`, a late reader sees zeros and looks again, and the addresses are unmapped by a
  cleanup. Closing a policy works the same way.

## At full size

40M keys, 5M sessions, 120,000 tenants with a limit each, 300,000 rules.

| | |
|---|---|
| Tables; heap; peak RSS | 1,756 MiB; 77 MiB in 763,000 objects; 2,038 MiB |
| The same after 30 minutes of 5,500 sessions a second, by log time | unchanged |
| A whole collection | 18 ms on 4 cores |
| Loading a snapshot on 4 cores, without the network or unmarshalling | 6.4 s with the machine's load at 20, 9.3 s at 70; about half is keys and a third rules |
| An update of 110 sessions: median, worst | 54 µs, 36 ms |
| 10,000 revocations: median, worst | 2.0 ms, 6.2 ms |
| 10,000 new keys, on the way from 40M to 50M: median, worst | 5.1 ms, 262 ms |
| A decision, hashing and parsing included: tenants skewed, uniform | 1.1 to 1.3 µs, 1.7 to 2.0 µs |

The worst times are the writer's; readers go on meanwhile. We take them to be shards being rebuilt into memory that the VM
has never touched, and did not confirm it.

## Wrong guesses

**That loading keys would take 2 s.** It took 12 (a5be02b). Two causes:

- The first touch of 1.5 GiB cost 3.3 s on this VM, against 0.2 s for pages that it had used before. A sized table is now
  populated in the background, while rules are parsed.
- Reading a batch of slots ahead, to overlap the misses, did little: 139 ns a key against 165 with nothing. A load must
  finish before it retires, and a slot often runs into the next line. Prefetching two lines gave 74 ns, which is why the package has four
  lines of assembly.

Those brought 7.0 s, and sharing the shards among four goroutines 3.6 s.

**That the key's slot would be the cost of a decision.** With everything in the cache a decision takes 0.4 µs. For a tenant that
is not, the slot is only the first of a chain of misses: profile, tenant's pointer, tenant, rule, limit. Keeping a tenant's first
four rules inside it, and reading its limits before its rules, took 2.4 and 2.1 µs to 2.0 and 1.7 in two paired runs. The next
gain is to overlap the chains of several calls, which a batch allows and `Decide` does not yet offer.
