# The exact bounds on a thief and on a flood

**These stand.** [The threat model](../../docs/threats.md) gives the harm in a user's words. This page has each bound that the code enforces, and what the attacks cost in our runs.
The promises are numbered as in [guarantees](../../docs/guarantees.md).

## What a stolen gate key can do

This section is about a gate's TLS private key, and not about API keys. Whoever holds one, and can reach a keeper, can act as that gate. The thief can give any answer to the calls that
reach the thief's own gate. What follows is about everybody else's calls.

**The thief cannot** vote in the log, use the admin API, change a tenant, key, rule or limit, undo a revocation, or give another gate a lease. So
promises 1, 2, 3, 7 and 8 hold at every other gate, and so does promise 6 for calls without a session. The thief learns no API key, session token
or admin token, since keepers hold only their hashes. A short key that you imported can be guessed from its hash.

**The thief can read the policy, spoil sessions, falsify usage and load the cluster.**

| The thief can | Within these bounds |
|---|---|
| Read the whole policy, and each change to it: tenants, rules, limits, scopes, and the ids of keys and sessions | It cannot read the audit trail or admin tokens. |
| Read or make up a [decision id](../../docs/why.md), until a restore | An id holds a key's id, a version and the hash of a name. It takes an admin token to learn more from one. |
| Start a session for any key | A session is of no use without its key, and lasts at most 30 days and an hour. |
| End any session, bring an ended one back, or move one to another key | If it starts one session twice with different expiries, gates may disagree about that session. So it breaks promise 5, and promise 6 for calls with a session. |
| Fill the cluster with sessions, so that nobody can start one | Keepers stop at their own `max_sessions`, so memory stays bounded, and a session that is sent twice counts once. Existing sessions and all other calls go on. The false sessions stay until they expire, so raise `max_sessions` on every node to make room. |
| Slow the log with sessions to start or end | It can have 16,384 waiting at each keeper of its own region, and 2,048 at each other one. Applying those can hold up a change for about half a second. |
| Load a keeper's processor and network | It gets 8 connections for each kind of traffic, 100 requests for a proof a second on each, and 2 of the keeper's 48 places for snapshots. |
| Ask a gate of its region for loans without end | A gate spends about a quarter of its cores at most on lending, and its borrowers take turns. |
| Take memory at a keeper, or at a gate of its region | A message has at most 4 MiB and 65,536 items. Floods of those took a keeper to about 500 MiB, and a gate to about 650 MiB. |
| Keep the processors of a gate of its region busy | It gets 8 connections for each kind of traffic in each direction, however often it has joined. At a gate with two threads, most calls then took about 20 ms, and none was refused. |
| Falsify any tenant's usage and its keys' last uses, or have keepers refuse honest reports that are late | Made-up tenants do not keep real ones out of a report. It can add about 1.3 GB a day to each of five keepers' disks, and 1.3 GB in all of last uses. Each keeper adds at most 15,000 small rows a day to the state for it. |
| Falsify the counts and samples of shadow rules | A keeper drops an answer of more than 64 KiB. The thief cannot ask a gate for its samples. |
| Lie about its own version and lease | That shows in its own row of `tollgate status` and in its region's metrics, and it can make every `Enforce` wait the full 2 s. It cannot make `Enforce` return before another gate is safe. |

The thief can also make bills wait for a write-off, and slow large edits and imports to a third of their pace.

**The thief can also break promise 4, for every tenant that has a limit.** It can have too many calls allowed, or have good calls refused. Two bounds hold whatever it sends.
A tenant with no limit is not affected. And no gate allows more than the limit by itself between two restarts, so a window allows at most its limit for each gate process that ran in it.
For a token bucket, that bound is its burst, in each second and at each gate.

On short windows and token buckets, gates pass units to each other, and a gate cannot check that the sender ever held them.

| On short windows, the thief can | Within these bounds |
|---|---|
| Make up units, and send them to any gate or leave them in the log | It cannot make the log deal or award more than a limit, or speak in the name of another gate that the log lists. |
| Have a tenant refused, by asking gates for their units, saying that a window is spent, or drawing a whole reserve | This reaches the open window and the next two. It cannot draw for another gate. |
| Join its region's gates, and be dealt a part of each window | It can join 8 times at each keeper, and only under its own name. Every node keeps each new list of gates for at least 2 minutes. |
| Change how a limit is divided among regions, and which gate of its region looks after a tenant's units | The parts still add up to the limit, and honest gates move them back as calls arrive. It cannot bring such a change into force early. |
| Be slow to lend units to its neighbours | A call that lacks a unit waits 50 ms at most for each loan. |
| Give false figures to `tollgate quota`, and keep its neighbours busy with messages | Calls that find units at their own gate do not wait for those messages. A gate reads at most 256 at a time. If its work on quota falls behind all the same, it keeps its lease, and only calls that lack units, or whose limit has been edited meanwhile, are refused. |

On long windows, each gate tells its region's broker what it has spent and holds, and the broker believes it.

| On long windows, the thief can | Within these bounds |
|---|---|
| Report too little of what it has spent, so that the broker lends the same units again. | It can report only for a gate that its certificate covers. Only its own region can be made to overspend. |
| Report that a window is spent, or ask for all of its units. The tenant is then refused **in every region, until the window ends,** which may be a month away. | This reaches the open window, and the next only in the last seconds before that begins. |
| Say that a restart of most voters lost changes, which closes every open window, short ones too, and empties every token bucket. | It can do so once for each such restart. Long limits that are made afterwards are open. |
| Vote itself in as its region's broker. It can then lend units that do not exist, lend none, or have the region's units recorded as spent or forfeited. | It cannot speak as another broker, or make the regions' shares in the log add up to more than the limit. Each keeper puts at most 24,000 rows a second in the log for it. |

Once the thief is shut out, [`tollgate limit reopen --from-zero`](../../docs/runbook.md#a-window-that-a-thief-has-spent) repairs the windows that it has spent.

**A certificate that [a region's gates share](../../docs/config.md#gates-that-share-a-certificate) is worth more.** Its thief can act as any gate of that region, under up to 128 names at each keeper.
The bounds above then hold for each name, except those on sessions, on usage, on large messages and on unsent ones, which hold for the certificate. So the thief can use up the names, the places for snapshots and
the log's list of gates, and keep new gates from starting. It can hold all 256 of the certificate's connections for each kind of traffic, so that a gate of the region which loses one cannot get it back, and goes `stale`.
Floods on those connections delayed a change by about half a second, and held calls at a gate with two threads for about 80 ms, and at worst 0.4 s. Promises 1, 2, 3, 7 and 8 still hold.

To shut the thief out, [revoke the certificate](../../docs/runbook.md#a-stolen-node-key). Each node then closes the thief's links, and its other links stay up.

## What a flood can still do

**An edit can cost more than keepers estimate.** Keepers admit a tenant's edit by an estimate, and also measure the processor time that it takes to apply. They hold back a tenant
that has taken more than its rate, and all tenants' edits once those take half of a keeper's time. That ends an attack on an estimate that we have got wrong. It does not take back the edits
that were admitted by then, which may be 80 at each keeper. Gates' time is not measured, and nor is the time that sessions take.
But while any gate has under half of its lease left, and for ten seconds after, everybody's costly edits and imports go at a third of their usual pace.

**Live sessions take memory at every gate.** One tenant can hold two hours' worth of `sessions_per_second` from each gate, and as many again each time that the gate restarts.
`max_sessions` caps the total over all tenants and gates, apart from those made in the last 2 s. Set it to suit your memory.

**A full port closes unauthenticated connections from the busiest network first.** A keeper's two ports, a gate's gRPC port and its reverse proxy each hold 1,024 connections that have not authenticated.
To make room they close one of the most numerous kind, from the most crowded network. So silent connections keep nobody out, from any address. Nor do those that speak, if they come from a few networks, or if the honest peer's
address has authenticated before and theirs have not. A node's hello carries a hash of `ca.pem`, and so does that of the `tollgate` command and the TypeScript admin client if they use TLS and are given that file.
Only a stranger who has the file, or has seen such a hello, can push those out. For other clients, see [the known issues](../../docs/known-issues.md). Links that are up stay up, and a stranger's handshakes take at most half of a keeper's threads.
A port also accepts connections only as fast as it can read them, so a flood that outruns its processor delays everybody's. Let only your own networks reach a keeper, if you can.

**A gate's own ports ask for no credentials, so let only your proxies reach them.** Whoever can reach the gRPC port can fill it, and so turn away that gate's new callers. Envoy is then told `overloaded`.
Whoever sends more calls than a gate can decide gets everybody's streams `overloaded`. TLS handshakes at `http` and `grpc` take no turns, and a flood of them held other calls for up to a second.

**Hostile connections to that port take memory.** The port holds at most 256 MiB for all its callers, plus a little for each, so that small calls go on when it is full. The gate grows by more than that,
because garbage is collected late. Allow 1,024 MiB for up to 800 hostile connections, and 480 KiB for each one more. In our runs, 800 took from 818 to 1,012 MiB, and 2,400 took 1,687.

**A flood at a gate's [reverse proxy](../../docs/checks.md#the-reverse-proxy) slows that port's other callers, and takes memory.** It costs the gate no lease. A call has at most 100 headers, and a refused one is given up after 10 s.
A caller with a valid key can hold the connections that no other tenant needs, up to `max_connections`, and at most about 650 KiB with each. In our run, 6,000 of the largest unfinished heads took a gate to 750 MiB.
So set that to suit your memory, or put [another proxy](../../docs/proxies.md) in front of the gate, if you do not trust your tenants that far.

Every parser of what comes from a network or a disk has a fuzz target, and `make fuzz` runs them all.

## Each flood, and what is left

This adds to [the manual](../../docs/threats.md).

| A flood of | What stops it | What is left |
|---|---|---|
| Connections to a keeper, or to a gate's gRPC port or proxy | Each port holds 1,024 that have not authenticated, and closes those from the busiest network first. Links that are up stay up. | A flood that outruns the processor delays every new connection. Handshakes that look honest can [keep out a distant client](../../docs/known-issues.md), unless it is a node, or the command or TypeScript client with your `ca.pem`, and the attacker lacks that file. |
| Calls to a gate's `http`, `grpc` or `spoe` port | Nothing, since these ports ask for no credentials. | Whoever reaches `grpc` can spend [the limits of Envoy's descriptors](../../docs/ratelimit.md). Other callers get `overloaded`, or cannot connect. TLS handshakes held calls for up to a second. Allow 1 GiB for 800 hostile gRPC connections, and 480 KiB for each one more. |
| Calls to a gate's [reverse proxy](../../docs/checks.md#the-reverse-proxy) | A call has at most 100 headers, and a refused one is dropped after 10 s. The gate keeps its lease. | That port's other callers slow down. A valid key can hold the connections and [the memory for calls](../../docs/checks.md#the-reverse-proxy) that no other tenant needs. |
| Forged JWTs | They are [verified apart from other calls](../../docs/callers.md#what-it-costs). | A flood from many addresses gets most honest callers with new tokens `overloaded`. |
| A tenant's costly edits | Keepers estimate each edit's cost, measure it, and [hold the tenant back](../../docs/api.md#limits-on-requests). | Up to 80 edits at each keeper may be admitted before a wrong estimate shows. |
| New sessions | `sessions_per_second` bounds a tenant at each gate, and `max_sessions` the total. | Sessions take memory at every gate, so set `max_sessions` to suit it. |
