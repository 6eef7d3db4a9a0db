# Nodes run only in formats 8 and 9, and older data comes across in one stop

**[Format 11](format-11.md) has replaced part of this,** and [what was spent](carrying-quota.md) is now carried in the book. `tollgate migrate` converts a disk or a backup of formats 4 to 7 and founds a new history, as a restore does. It carries what long windows had spent, and leaves closed what it cannot know.
It is in `internal/keeper/migrate`.

## The problem

About 120 branches in 67 files let a node run beside builds of formats 6 and 7, and one known issue (C26) existed only in such a mixture.
Meanwhile nothing guarded format 8 itself: it had no list of fields, no digest and no saved disk.

## Options

| Option | Verdict |
|---|---|
| Keep running in formats 6 and 7 | Every change to quota had to be reasoned about three times. |
| Stop, and raise the format in the same history | It would keep short windows and buckets too. But the ledger would go on in its old epoch, which needs the steps from 6 to 7 to 8 and the recount of C26: the very code that was to go. |
| Stop, and found a new history | **Chosen.** A new epoch forgets rosters, deposits and shares, so only what was spent has to be understood. It costs the open short windows, and what buckets had saved. |

## What was spent

In formats 6 and 7 the log records a gate's spending once that gate has stopped or died. So if no gate's record is open, a window has spent at most the sum of its shares' `Used` and `Lost`.
On the saved disks that was exact for all seven limits, one of which had been lowered.

If any record is open, we leave every window closed. We first meant to charge only that region's exposure. But the keeper that is migrated may have stopped before the others, and a gate that was still running could then have drawn the whole reserve in entries that it never saw.

## Limits that are added later (T16)

The record lists every long account of the old cluster, with its spending or with "unknown". Deleted limits are listed too, since all those formats kept their accounts until the window ended.
So an account that is not listed has spent nothing, unless the old cluster had itself been restored during that window. The record holds only for the first epoch of the history that it was written in, so a later restore closes windows as usual.

A migrated cluster is put straight into the newest format. In format 8, a keeper of the last release could have joined it, and would have read the record differently.

## The guards

- The digests of the ledger and the store were computed by c367350c. The history reaches 83% of the ledger's statements. The fixes that were written after that release, as if format 8 were still open, changed no digest.
- [The saved clusters](../../lab/saved/README.md) run in virtual time on the day on which they stopped, so the tests can spend their open windows to the last unit. On the real clock those windows would have ended.
- Pebble rewrites its manifest when it opens a folder, so a keeper that refused an old disk had already changed it. It now reads the head read-only first.

## The upgrade from c367350c, on real processes

Each run rolled five keepers and ten gates forward, back and forward again, one at a time and under load, and then finished. All shared three cores.

| Run | To | Calls | Result |
|---|---|---|---|
| `upgrade.yaml --check-usage`, which goes half back | b55ebc64 | 249,064 | All nine promises held, and no call of the client library failed. |
| `recorder -faults upgrade -seed 2`, which goes all the way back | fcae60df | 874,079 | 261 checks held, among them every one on overspending, bills and calls through proxies. 18 did not. |

Eleven of those 18 are bounds on time, which saturated cores break. Six are about clients that send no version token, and so can meet a gate that is a few versions behind.
The last was [a bug of c367350c that format 9 mends](../superseded/closed-accounts.md). In format 8, 48 answers said `limit_reached` at 164 of 200, in a window of ten minutes. That limit had been replaced by one of an hour 54 s before the window,
and came back just after both of one region's gates had been restarted. In the simulation those steps allow 160 of 200 at c367350c, and 200 in format 9.

An earlier run of the recorder had no configs for its proxies, by our mistake, so every call through them failed. It did not show the early `limit_reached`.

## The steps from formats 4 to 7

This adds to [the manual](../../docs/upgrades.md).

Have your last proxy set `X-Forwarded-Host` and not append to it, since gates refuse [most lists of hosts](../../docs/checks.md#a-check). Then take [the steps above](../../docs/upgrades.md#from-010-020-or-030), with these changes:

- From format 4, restart each keeper in turn once the gates have stopped, and wait until it is `current`. Run `sync` after the stop.
- Run `tollgate migrate` on **one** voter that was `current`. It needs room for a second copy of the state, and prints a version, such as `5120-9007-3fa85f64c1d2`.
- On every other keeper, run it with `--follow VERSION`. That fails if the keeper knows of a change or of spending that the first one lacks. Then start nothing, and do as it says.

If it cannot be known what a window has spent, it stays closed, and `migrate` says how many those are. For windows of an hour or more you can run `tollgate limit reopen --all`, which may overspend them.

| A window that is open at the stop | Afterwards |
|---|---|
| An hour or more, from format 6 or 7 | It goes on with what it had left, unless a gate was still running when the keepers stopped. |
| An hour or more, from format 5 | It stays closed, because that format never stored what was spent. |
| An hour or more, from format 4 | It goes on with what it had left, less at most a fourteenth of the limit, or 5 calls of a small one. |
| Shorter | It stays closed until it ends, and a token bucket counts as empty at the stop. |

A window that begins over ten seconds after the stop is whole.

## When a node is late

This adds to [the manual](../../docs/upgrades.md#from-010-020-or-030), and is kept current.

| If | Then |
|---|---|
| A keeper starts on a disk that was not migrated | It stops, and leaves the disk untouched. |
| A node of the old release is still running | Keepers ignore an old keeper, and wait for it if it votes. An old gate logs "upgrade this gate", and answers `stale`. |
| A region's gates start late | Limits in the other regions wait up to 30 s for them, and answer 503 meanwhile. After that, buckets lose most of what they had saved, and refill as usual. |
| A gate starts late, or without its folder | Its region refuses the subjects of limits with `per` until it has that gate's counts. After five minutes it stops waiting: their windows stay shut until they end, and their buckets count as empty at the stop. |
| A gate crashed shortly before the stop | Windows under an hour that were open then stay closed until they end. So do the subjects' windows of its region. |

With 120,000 tenants that each had a bucket and a month, and 4.8M keys, step 1 took 15 s, step 3 took 4 s and 0.8 GB of memory, and step 4 took 15 s.
That was one run, with five keepers and ten gates on 12 cores of a busy machine.

## The steps from a backup

This adds to [the manual](../../docs/upgrades.md).

Take the backup ten seconds after every gate has stopped. Move every keeper's `log` and `state` folders aside, run `tollgate migrate --backup FILE` on one voter, and go on at [step 4](../../docs/upgrades.md#from-010-020-or-030).
Limits come across as from a disk. A backup holds no usage, so on new machines copy the files of every old keeper's `usage` folder into one new keeper's.

## What does not come across exactly

This adds to [the manual](../../docs/upgrades.md).

A bucket that fills within ten seconds counts as empty at the stop, and so is full again by the start. Homes that were learnt from calls are learnt again.
A shadow limit goes on with what the old release had counted, which for 0.1.0 and 0.2.0 may lack some calls.
