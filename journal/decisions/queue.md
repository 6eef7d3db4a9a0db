# One fair queue, and bounds on what a token or a gate can send

**The decision, which stands.** Each keeper admits writes through one queue (`internal/keeper/fair`). Four classes each have a share of the
log, and callers within a class are served equally by cost. Each credential may revoke 250,000 unknown ids. Keepers check what gates send.

## The queue

**The problem.** A write passed a tenant's pace, one of five throttles, and an allowance or a booking. Each bounded something, and each
was first in, first out. Tests that count how many of a flood's requests pass another caller's showed what that cost:

| | Before | Now |
|---|---|---|
| An operator's large edit, beside 40 tenants' | waited for 38 of them | at most 12, which is the test's bar |
| Another caller's read, beside one tenant's 80 `Explain` calls | waited for 77 | at most 20, likewise |
| A suspension, beside six tenants' floods, on a busy machine | 2.53 s | 31 ms |

The suspension was slow because tenants had used up the one allowance, so it had to book behind them.

**What was built.** A class has an allowance, which small writes spend without waiting, and a window for the rest. Both are given out in the
order of self-clocked fair queueing. Three details matter:

- A write may take only half of what is left of the allowance, so a smaller write always finds some.
- Validation comes after admission. A tenant pays for invalid edits too, and no separate pace is needed before it.
- A booked turn stays in the window until it comes, even if its client has gone. That bounds how far ahead tenants can book, so the
  log's separate horizon for tenants is gone, and tenants are no longer refused during an import.

In virtual time, with five keepers, a round of 200 ms and 200 tenants flooding, every small write of anybody else took at most 0.33 s, and an
operator's edit of 400 ms took 2.1 s.

| Other ways, reasoned about and not built | Against them |
|---|---|
| Strict priority, with one window | A write cannot be taken back once it has booked, so a suspension would wait seconds for a large edit. An import would starve tenants for minutes. |
| One fair order over operators and tenants | An operator is then one flow among hundreds, and waits for a round of them all. |
| No booking: each keeper paces itself | Five keepers can still send their largest edits at once, which is 2.5 s of work for every gate. |
| No rate for tenants, since the queue is fair | One tenant could then keep half a core of every gate busy whenever nobody else writes. |

**What remains.** Turns are first come, first served over the cluster, so an operator's large edit still waits for what tenants have booked:
0.32 s for each keeper that they flood.

Reads have no cost that is known in advance, so they are served in rotation, in places that tenants and operators do not share. `Explain`
compiles a tenant's rules 256 at a time, and stops when its client hangs up. Requests are counted before they are decoded: a revoke-only token could
send 16 MiB of empty changes, each of which grows from two bytes to about eighty.

## Revocations of unknown ids

**The problem.** A revoke-only token revoked 30M invented ids in 157 s, and every gate grew by 1 GiB for ever.

Telling a known id from an unknown one takes a cold read: 20,000 took 1.44 s among 10M keys, even in order. That cannot happen inside the log, where
every lease waits. So the keeper that takes the request looks the ids up, and the edit carries the counts. Keys are never deleted, so what it
finds stays true. What it does not find may have been put a moment ago in another region, so it refuses only after a proof and a second look.

We first looked up every id, and the measurement showed that this would delay just the revocation that matters most: that of many real keys. Now 128 ids
are drawn at random. If 96 are live keys, the edit goes at once. The chance of that for a list that is half unknown is under one in 100 million, and a thief must spend a real key for each id that it slips in.

The bound is for each credential. One bound for all would let a stolen token take away everybody's right to revoke an id ahead of its import.

**Two floods got past this,** as an outside check found.

- *Edits that race.* Past its bound a token may still revoke one unknown id for each live key. Edits that were sent together all found the same
  keys live, and slipped in 50,000 ids. An edit now says how many unknown ids its author had revoked when the keeper looked, and the log gives that
  leeway only if the number is unchanged. Looking at the keys again inside the log would have been exact, but it is the cold reads that this design avoids.
- *Repeats.* The same 20,000 ids, sent again and again, changed no count, and every keeper and gate still wrote each one. The keeper that takes a large
  revocation now leaves out what is revoked already. That alone would leave it the decoding and the look-ups, so repeats also have a rate
  (`admin/repeats.go`). Counting them against the bound on unknown ids would have been simpler, but a job that resends its list every night would in the end be locked out.
  With eight senders at each keeper for 30 s, five regions on four cores of a busy machine used 3.2 cores before and 0.54 after, over the last 15 s. No call was `stale` in either run.

## What gates send

A gate's key could count one session 20M times, make sessions that never expire, hold all 16 places for snapshots, open connections without
end, leave 16 MiB in each connection's record, and set the version in `status`. [guarantees.md](../../docs/threats.md#what-a-stolen-gate-key-can-do) has the bounds now.

Counting a session once takes a read for each. Applying a new session went from 1.2 to 3.3 µs when all have the same TTL, and from 1.5 to 17 µs when
expiries are scattered among 4M others.

A thief can still fill `max_sessions` with distinct sessions. We considered a share for each gate. But a keeper cannot tell a lying gate from a busy one, and with few gates, two
tenants within their allowances could fill a gate's share and stop everybody's sessions there. Tenants' keys are far easier to come by than a gate's. A better
answer is for an operator to end all the sessions that one gate started, which needs the gate's name in each row.
