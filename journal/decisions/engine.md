# The engine of the log

**Decision, which stands.** The log is etcd's Raft library on Pebble, wrapped in one core that does no I/O. Every proposal carries a sequence number, so the log applies it once.
Voters campaign in the order of their logs, and not after random timeouts. "Escrow" below is [the first design of quota](../superseded/escrow.md), which has since been replaced.

**Problem.** Policy, sessions and escrow need one order that survives the loss of two regions, takes
a 40M-key import without delaying a revocation, and lets us withhold a vote after a restart.

## Which Raft

We measured these with throw-away prototypes, before the first commit:

| Option | Finding |
|---|---|
| etcd's Raft library on Pebble | 1.1M records a second in bulk, 20,000 sessions a second. It does no I/O, so we decide what it hears. |
| Embedded etcd | 43 to 57k keys a second. An import pushed proofs out to 29 s. A vote cannot be held back. |
| hashicorp/raft | `VerifyLeader` counts replies to earlier requests, so it proves nothing. |
| NATS JetStream | Not run: its elections take 4 to 9 s. |

We took the first. The choices below are about how to hold it.

## One core with no I/O, behind one mutex

`replog/replica` wraps Raft together with the proof, the restart rule and the elections, and
`replog` is its driver. The same core runs in `lab/sim`, which found three bugs in its first ten
minutes, none of which a test on real processes had met.

Raft's storage writes are asynchronous. In the usual Ready and Advance loop, a slow fsync holds up
heartbeats, and would hold up proofs. Here the core never waits: reports flow while the disk is busy.

The retained log (128 MiB) is mirrored in memory, so Raft never reads the disk under the mutex. The
log has a Pebble of its own, so that compacting 40M keys never delays its fsync.

## Exactly once, in the log itself

Raft may drop a proposal silently, so a proposer has to resend. Our first plan was to give each proposal an id, and have the state remember the ids and skip repeats.
That suits an operator's change, but not a session: a second copy of "start" that lands after "end"
would bring it back, and remembering 5,500 ids a second is a table as large as the sessions. Escrow
would need the same again.

So every proposal carries its keeper's run and a sequence number, and takes effect only as that
run's next. A keeper resends its whole queue after any doubt. It costs one counter a member. It also
fences a keeper's earlier run, which escrow needs anyway. Taking the check out fails 2,212 of 4,000
simulated runs.

The price is that the queue cannot be reordered, so there is no priority lane for revocations. They
stay ahead because sessions, escrow and imports may each have only a little in flight.

## Elections by turn

Raft's random timeouts cannot be seeded, and split votes on a slow network. Only the leader is
ticked. A follower forgets a silent leader after 500 ms, and campaigns after 600 ms for each voter
whose log is better than its own, plus 600. Our first plan ranked the voters by nearness to the lost leader, as a
guess at the best log. Reports already carry each voter's last entry, so there is no need to guess.

With the leader's region lost eight times (`scenarios/faults/leader-lost.yaml`, on a busy shared
machine), changes paused for at most 1.17 s on `normal` and 1.75 s on `harsh`.

## Snapshots are pulled

Raft has the leader push snapshots. A keeper that has just started may not listen to the leader at
all (see [restart.md](restart.md)), and one behind a bridge cannot. So a keeper that finds the
entries it lacks compacted pulls a snapshot from the nearest peer, and the leader sends none.

A wrong guess: that one message would do to tell the leader afterwards. If it was lost, the leader
waited for ever. It is now repeated for as long as the leader sends only heartbeats.

## The log's time

Session expiry and window marks need a time that all keepers agree on. With the leader's clock, one
bad reading would expire every session. Each proposal carries its keeper's time instead, and the
log's time is the latest that a majority of voters has reached. It costs an entry from each idle
keeper every 250 ms, and trails the truth by up to a second, which is the safe direction.
