# Gates learn the proxies' routes, and a shard's units follow its calls

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** A generated key carries a tag of its tenant, and proxies may route by it. Nobody tells the gates how.
Each sends its keepers a tally of the accounts that it sees, every 5 s. If the tallies show that a region is routed, a keeper
names an owner for each shard in the roster, and the owner is dealt the region's whole share of that shard's short windows.
An account whose calls land anywhere all the same is dealt round again. Affinity is off until an operator turns it on in the proxy.
A large region now has [owners](owners.md) without it, and what is learnt overrides those.

**The problem.** A region's share is dealt round its gates. A limit of 25 a second over 20 gates is one unit at each, so the second call
to a gate waits for a neighbour. Routing alone does not cure that, since the units are still dealt round: in virtual time at 20 gates,
3.5% of the calls of `plans` waited with routing, and 14% without.

## Who decides where a shard goes

| Option | Why not, or why |
|---|---|
| The gates decide, and proxies are given a table of 1,024 shards | It needs no learning, and proxies of different kinds would agree. But every proxy needs a new table whenever a gate is added, and Envoy has nowhere to put one. Not built. |
| Each account's standing names its gate | That is 600,000 records for 120,000 tenants in five regions, and a twentieth of them again whenever one of 20 gates restarts. The log is allowed 1,000 a second. Not built. |
| A gate counts calls by shard, and claims those of which it gets nearly all | A busy tenant that is spread sends more than the other 116 of its shard together, so its shard is never claimed. It also adds a count to every call. Not built. |
| **Gates tally accounts, and a keeper compares the tallies** | One tenant is one vote. A gate notes an account when it reviews it, which it did anyway, so a call costs nothing more. A tally is 16 KB. |

The keeper first asks whether the *region* is routed: at least half of its busy accounts must be seen at only one gate, and those of a shard
at the same one. Only then does a single call count as evidence of where its shard goes. Judged shard by shard, a slow tenant whose few calls
land on one gate by chance would look routed, and a region without affinity would get worse.

## What an owner is dealt

Owners are part of the roster, and the bit that scatters an account is part of its standing. So both are announced and sealed like any
other change, and the bound needs no new rule. Only `keptByHolder` is new, and it never falls when the limit rises.
`TestNoHistoryOfOwnersOverspends` plays histories with any owners. If new owners come into force at once, its third history overspends.

An owner gets all of a window of up to 10 s. Of a longer one it gets half, and its part of the rest, because its crash would otherwise
forfeit the region's whole share of a day, and calls that failed over would find nothing.

## The busiest tenants

The tag has 20 bits beside the shard, so that a router can spread one tenant and not its whole shard. The Go client spreads those that send over a sixteenth
of one gate's even part. On the benchmarks' tenants, the busiest gate then gets this much of its part (`go test ./client/route -v`):

| Spread above | 2 gates | 4 gates | 20 gates | Tenants spread, at 20 |
|---|---|---|---|---|
| never | 1.07 | 1.02 | 2.45 | 0 |
| a quarter | 1.07 | 1.02 | 1.37 | 6 |
| **a sixteenth** | 1.04 | 1.11 | 1.17 | 24 |
| a sixty-fourth | 1.01 | 1.04 | 1.21 | 101 |

nginx and Caddy are given a list by hand.

## Results

On a running cluster, with all its processes and the lab on 12 cores (`tollgate-lab run plans-affinity --gates N --scale X`, against `plans`, for about a minute and leaving out the warm-up):

| Gates a region, and scale | Affinity | Waited | Of one central counter | Records a second inside regions | Busiest holder |
|---|---|---|---|---|---|
| 2, at 0.05 | no | 0.307% | 99.93% | 16,000 | 1.12 |
| | yes | 0.030% | 99.94% | 770 | 1.24 |
| 4, at 0.05 | no | 1.454% | 99.93% | 57,000 | 1.08 |
| | yes | 0.033% | 99.94% | 485 | 1.64 |
| 20, at 0.02 | no | 96% | 13% | 615,000 | 1.83 |
| | yes | 0.058% | 99.91% | 1,657 | 1.58 |

The runs with 100 gates had too few cores, and both failed the verifier's test of Local, because
overloaded gates took over 50 ms to refuse. Without affinity those gates spent the machine on messages to each other, lost their leases, and did not recover.
Full size has not been run.

In virtual time, with one in a hundred of the tenants of `plans`, this share of all calls waited in the sixth ten seconds:

| | 2 gates | 4 gates | 20 gates |
|---|---|---|---|
| Without affinity | 0.26% | 1.1% | 14.7% |
| With it | 0.016% | 0.026% | 0.059% |
| With it, and a quarter of the tenants on untagged keys | 0.31% | 0.57% | 3.6% |

## Wrong guesses

- **Two rounds in a row would tell routing from a fault.** When one of two gates is down, clients leave it, and for a while after it returns
  every account is at the other. That passed the test, and cost 20 rosters in a region without affinity. Now owners are first named only if at least
  two gates have busy accounts of their own.
- **A change of owner is rare.** With few tenants a shard, slow ones trickle in, and each region made a roster every round. Small changes now wait for a minute.
  At first the moves that waited were forgotten, and the slowest shards never moved at all.
- **A shard that moves looks different from an account that is spread.** For 20 s the old owner's rate has not decayed, and it looks the same. After a change of proxy,
  105 of 500 shares were scattered for good. The old owner now also asks whether it has had a call lately, and 9 are.
- **`hash` in place of `least_conn` would do for nginx.** A gate that hangs would then delay every call of its tenants by 3 s, since
  [no gate is ever dropped](../decisions/proxy-failover.md). `max_conns` limits that, but a tenant with slow checks could fill every gate, and fail everybody's calls. So a check that finds
  them all full starts again without affinity.

## What it does worse

- An imported key in a routed region waits on most calls until its account is scattered. That takes 10 to 15 s for a busy one, and minutes for one that
  has a call now and then.
- A crash takes all of the region's share from that gate's tenants for 2 to 3 s, in place of a part from everybody. In `gate-faults --affinity`, a kill cost
  about 1,100 refusals, and missed the bar of none after 2 s by 195. Without affinity it cost none, since those tenants use under half of their limits. Clean stops cost none either way.
- One Go client now asks every gate, with a token that may come from one that is a moment ahead. Such a call waits for the version.
- With two gates, p99.9 was 15 ms with affinity and 7 ms without, and p99 in the two quietest regions 8 ms and 2 ms. That was so before any shard had an owner, so it comes
  from the routing and not from quota. With four gates it was 20 ms, and 7 to 16 ms without. In every run the long tail went with streams that carried 2,500 calls a second
  or fewer, and routing divides a client's calls among more streams. The cause has not been found.
- Envoy's config fits its schema, and was not run.

## Affinity when a gate fails

This was true of 0.2.0.

- **Failover still works.** A gate that hangs delays up to 32 checks at a time in nginx, by 3 s. When a gate stops, its tenants' calls often wait until their units have followed, some 10 s later.
- **A crash hits fewer tenants, but harder.** On windows of up to 10 s, a gate holds the region's whole share for its tenants, so they get few allows for 2 to 3 s. On other windows of under an hour, it holds a little over half.
