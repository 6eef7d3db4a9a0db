# Listing one tenant's keys among 40M

**Decision (stands).** The store has an index with one row for each key: its profile's number and the first four bytes of its id. The row only says where to look, and the table of keys has the last word.

## The problem

A portal lists a merchant's keys on every visit. With no index that walked every key, and took 9.9 s at 40M.

## Options

| Option | Why not |
|---|---|
| Tenant, then the whole id | A row would be about 30 bytes, more than the key's own. An import knows only profiles' numbers, and looking up their tenants was once most of its time ([import](import.md)). |
| One packed row for each batch and each group of profiles | An import would write a twentieth as many rows. But each repeat of an import would add 300 MB for good, and slow every list. This was reasoned and not built. |
| **Profile, then four bytes of the id** | Chosen. Putting a key again writes the same row. |

A put does not read the key, so it cannot remove the row of the key's old profile. Such a row stays, and costs a list one look-up. A tenant's pages depend on none of a stranger's keys, which also ends the
leak through page tokens that [tenant-tokens](tenant-tokens.md) had to work around.

A key's name, hint and time of creation are in a third table, which only edits write. Imports and gates' snapshots never touch it.

## Measured

`go test ./internal/keeper/store -run - -bench Size -benchtime 1x -keys 40000000`, with 5M sessions. The two ran side by side on 32 shared cores, at a load average of 60 to 200, so the times are rough.

| | Without | With |
|---|---|---|
| Listing a tenant's 333 keys, in four pages | 9.9 s | 0.073 s |
| Filling the store | 103 s | 226 s |
| Of that, applying the batches | 50 s | 74 s |
| CPU for the whole benchmark | 220 s | 394 s |
| The state, as a new keeper receives it | 1,045 MiB | 1,301 MiB |
| On disk just after the fill | 1,535 MiB | 1,977 MiB |
| Copying it to another keeper | 22 s | 26 s |
| A gate's snapshot | 736 MB | 736 MB |

**The index about doubles what an import costs a keeper,** mostly in compaction. Small rows saved disk and no time, because Pebble's work goes by rows. The aim is 40M keys in 10 minutes, and five regions took 181 s before the index.
That run has not been repeated. If imports must be faster, start with the packed rows, and find a way to drop those that a later import has made useless.

A backup from before format 6 gets its index as it is restored.

## A bug that it showed

With twice the rows, `TestACrashLeavesLittleToReplay` failed. The store counts unflushed rows, and cleared the count when a flush ended, which forgot the rows written during that flush. It now clears it when it asks for one.
