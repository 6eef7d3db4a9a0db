# A keeper's state

**Decision, which stands.** A keeper holds its state on disk in Pebble, with one row for each thing, laid out so that large writes read nothing. A backup and a snapshot between keepers are the same stream of rows.

**The problem.** A keeper has 2 GiB for 40M keys, 5M sessions and 300,000 rules. It must hand all of that to a
new gate in 20 s and to an empty keeper in 120 s. A gate's table takes 1.5 GiB alone, so a keeper cannot hold one.

**The choice.** One Pebble row for each thing (`internal/keeper/store/rows.go`), and no write-ahead log, since the
replicated log replays. The layout is arranged so that the large writes read nothing:

- Revocations are a table of their own. In the key's row they would make every put a read, and a read of one key
  among 40M measured about 50 µs against 1 µs for a write.
- A key's row holds the number of a profile (tenant and scopes), not the strings: 40M keys take 1.0 GB.
- Sessions sort by expiry, so a minute's worth goes with one range deletion. Only `Explain` needs one by id, and walks.
- Request ids live in two generations of a day each. Buckets by date were the first idea, but the log's time is zero
  when a cluster is founded and stands still in an outage, so an id written just before it leapt would be forgotten at once.
- A snapshot between keepers and a backup are the same thing: every row, in order, with a running checksum. The
  receiver writes Pebble's files directly and swaps them in with one `IngestAndExcise`.
- Readers hold an iterator, not a Pebble snapshot. An excise removes rows from under a snapshot, and a gate being fed
  at that moment would take half a policy for the whole.

**Measured** on five regions with 40M keys, 120,000 tenants and 300,000 rules, on a shared 32-core machine
whose load average stood between 80 and 100:

| | Measured | Aim |
|---|---|---|
| A keeper, from an empty disk to current | 20 s | 120 s |
| A new gate, from nothing to deciding | 13.6, 15.0 and 20.1 s (the last just after the import) | 20 s |
| CPU for that | 10 to 11 s at the keeper, 21 to 22 s at the gate | |
| A keeper's peak memory | 0.9 GiB through the import, 1.4 GiB after a snapshot and another import | 2 GiB |

`go test ./internal/keeper/store -run - -bench Size -benchtime 1x -keys 40000000` repeats the store's part alone.

**Not built.** Packing some hundreds of keys in a row, with a merge operator, should make compaction and the scan far
cheaper. It also makes each read dearer, and needs a seeded hash, or ids with one prefix grow one row without bound.
The scan ran at 5M rows a second over a settled store of 10M keys and at 3M just after a fast fill, and the gate is the
slower end, so plain rows stayed. If a new gate must be faster, start at the gate.

**A wrong guess.** Counting puts seemed good enough for sizing a gate's table. But one file imported twice would
double every new gate's memory. Ids are hashes, so counting a 1,024th of their range corrects it.
