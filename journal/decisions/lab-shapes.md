# Traffic as merchants send it, and a fairer measure

**Decision (it stands).** The lab can send clumps, bursts, and tenants that have a home region or change it, with each
call to a random gate. It judges them by replaying the same calls against one central counter. It collects no garbage
during traffic, reports the machine's pauses, and holds the tail to a bar that follows the floor.

**The problem.** Every scenario sent smooth arrivals, spread alike over the regions, mostly to one gate in each. The first
quota design passed those, and yet allowed one of ten quick calls on a new limit of 100 a day. And in a profile of the
tail, half of the calls over 5 ms were the generator's own lateness.

## One clump, several clients

A client of the lab belongs to one gate. The calls of one clump go to random gates, so they belong to several clients.

| Option | For | Against |
|---|---|---|
| Each client connects to every gate of its region | It is what a proxy does | Batches shrink with the number of gates, so `plans` and `steady` would differ in cost for a reason that is not quota |
| One goroutine draws the clumps and hands them out | Nothing is drawn twice | It adds a hand-over to every call, and cannot work from several machines |
| **The clients draw the same clumps from one seed, and each keeps its gate's calls** | No communication, and the connections stay as they were | Each clump is drawn once for every gate |

Only the last was built. Homes work by thinning in the same spirit: each region draws all tenants, and keeps the calls that
would arrive there. So a tenant that moves needs no special case. With the idle server in the same process, a call costs
2.7 µs plain, 3.2 with homes and 3.4 in clumps (`go test ./lab/load -bench Call`, with one gate; clumps cost more with more).

As a check on the shapes, the first design's figures on the running cluster can be set beside those of the same code in
virtual time, on traffic written separately: 97.6 and 98.0% for 80 of 100 a second, 83.7 and 84.3% when that tenant moves,
92.8 and 93.3% in clumps. Limits of 10 and 25 a second do up to two points worse on the cluster. All are in [baseline.md](../measurements/baseline.md).

## What is compared

`first_time` leaves out every window that overflowed, and `over_share` looks only at those. A tenant at 80% of 10 a second
overflows one second in five by chance, so neither says what it gets. `of_central` is simply the calls allowed, over the calls
that one counter allows. That counter must not be handed retries: a cluster that refused more would cause more calls, and
be owed more.

Noise falls with the number of calls, however they are got. So the scenarios have many tenants and short runs: the
table by the minute measures one window of 1,000 tenants for each cell. Cells for tenants that move are the noisiest,
since a run holds only so many moves.

## Two new faults

- **`starve`** stops and continues a process, so that it runs for 5 ms in 250. A low priority does nothing on an idle
  machine, and a control group needs privileges.
- **`stall`** holds up a keeper's syncs, with `strace`. It is there to leave the cluster with no leader while gates keep their leases.
  Cuts cannot do that: a keeper that reaches a majority, as a proof needs, can also be elected. A keeper that cannot sync
  cannot vote, but it still reports. With all five stalled and the leader killed, no change was saved for 26 s and no answer was `stale`.

## The measure

- **No collection.** At full size the generator allocates under 0.7 GiB in 40 s, so five minutes take about 5 GiB. That is
  cheaper than making sessions, changes and the simulated network allocate nothing.
- **The witness sleeps, and does not spin.** A spinning thread would take a core from the cluster. It has real-time
  priority, so that it does not count waits behind our own threads.
- **We expected the witness to explain slow floors, and it does so only in part.** In one run the floor's p99.9 was 67 ms
  and the longest pause 10 ms. The witness sees one core. The floor remains the better judge of the machine, and the bar uses only the floor.
- **The generator's profile has little room.** On `plans`, system calls are 38% of the lab's process, and they follow from the
  tick, which must stay fixed. The largest cost after those was cache misses on the table of routes. Drawing the route one call ahead, and
  prefetching it, took a call from 2.9 to 2.6 µs, and from 3.2 to 3.0 with homes (three alternating runs).
  On a machine that is full it still falls behind, and says so.
