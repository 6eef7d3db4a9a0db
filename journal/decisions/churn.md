# Sessions and keys share one store, in separate files

**The decision stands.** A keeper's rows are as they were. Pebble's base level is small, keys and sessions are never in one file, and a new session is written without a read.
Nothing is migrated, so c367350c can still open the disk, and there is no new step at which power can fail.

## The problem

Under the benchmark's load each keeper rewrote 250 MB every minute or two. A flush holds a few hundred keys from all over the table, and the base level held 250 MB of keys, so merging six flushes rewrote all of it.
We had blamed the sessions, but they only filled the flushes.

## Figures

`go test ./internal/keeper/store -run - -bench Churn -benchtime 1x -timeout 30m -keys 40000000` imports 40M keys, and then applies 25 minutes of sessions and changes.
Each row is one run, for one keeper. The machine was busy, and most of all for the last row, so trust the bytes more than the times.

| | The 25 minutes: CPU | Written | The import: CPU | Written |
|---|---|---|---|---|
| A base level of 256 MiB, as before | 158 s | 4.2 GB | 365 s | 8.0 GB |
| Only separate files | 143 s | 3.9 GB | 420 s | 8.8 GB |
| Only a base level of 16 MiB | 133 s | 3.5 GB | 435 s | 8.5 GB |
| Both | 70 s | 1.7 GB | 427 s | 9.1 GB |
| **Both, and sessions parted by the time that they have left** (`store/files.go`) | 66 s | 1.3 GB | 501 s | 8.8 GB |

That saves five keepers 0.3 of a core. **The cost** is that a large import writes a tenth more.

The last step came from a surprise: with only 200,000 keys, the fourth row wrote as much as with 40M. One session of two seconds made each new file overlap every live session. There the last step took 61 s down to 36.

## New sessions are not looked for

A session that is sent twice must count once, so the store looked for each row before it wrote it. That was 0.15 of a core over five keepers.
It now keeps four bytes of a hash for each session that it has written (`store/seen.go`), in at most 64 MiB. A minute of expiry that had rows when the keeper started is still read.
So if lifetimes are spread over days, a restarted keeper pays the old cost for days. All the rows above have this.

## Not built

| Option | Why not |
|---|---|
| A second store, or packed rows, for sessions | It could save about 0.1 of a core more. Two stores must agree after a crash, and ending a session would need an index. |
| Count a repeated session twice | A stolen gate key could then fill `max_sessions` with sessions that nobody can end. |

## What parting the files broke

A view served all of its look-ups from one iterator. To tell a key's state it seeks among the revocations and then among the keys, which now lie in different files, so it reopened a file at every seek.
The test that revokes 250,000 unknown ids failed once, and had used 430 CPU-seconds without ending, where it had needed 210 to 240. A view now keeps an iterator for each table, and the test takes 155.
