# Changing keeper without going stale

**Decision, which stands.** A gate stays connected to three keepers and asks all of them for proofs, so it can change keeper within its lease even if two are lost at once.

**The problem.** The newest proof from the gate's own keeper may be 0.4 s old on `harsh`, so when that keeper
falls silent about 1.5 s of lease is left. Noticing takes 0.5 s. Dialling a keeper 300 ms away takes 0.6 s, its first
proof 0.6 s more, and its feed another 0.3 s. That is 2 s.

**What we do.** Spares are dialled and asked for proofs all the time, and any keeper's proof counts. Their feed lanes
are open but silent, so they cost no bytes for each change. A change of keeper is then 0.5 s to notice and one round trip.

Measured on `harsh`, with 50 changes a second (an idle log would let the spare's proofs carry the lease alone), by
polling `tollgate_gate_lease_seconds` every 20 ms around each fault. One trial at each of three gates, or at one gate
for the last two rows; a busy shared machine.

| Least lease left, in seconds | Two keepers warm (a486ee6) | Three (bedaae2; one gate) |
|---|---|---|
| No fault | 1.52 to 1.62 | 1.52 |
| Own keeper killed | 1.08 to 1.39 | 1.32 |
| Own keeper paused | 0.94 to 1.06 | 1.02 |
| Own keeper and the nearest other killed | 0.28 | 1.25 |
| Own keeper and the nearest other paused | **0: stale** | 0.83 |

**A wrong guess.** We began with one spare. But the cluster survives the loss of any two keepers, and those may be just
the two that a gate had warm. A gate now keeps three, which costs twenty more small messages a second.

**What we did not fix.** With two keepers in its own region a gate keeps no distant spare, or bytes between regions
would grow with the number of gates. Losing both at once left 0.69 s (killed) and 0.16 s (paused), so on `harsh` it may
cost a moment of `stale`.

**Rules that keep the choice from flapping.**

- A gate goes back to a better keeper only after a second of health: 1.6 to 2.1 s after the keeper's return, in all.
- A keeper can give proofs while its feed is stuck, so a feed that owes a proven version for 0.5 s is left too. That
  applies only while there is a lease to save. Otherwise one large update on slow links would send the gate round its
  keepers for ever, starting again at each.
- A snapshot is not abandoned for a worse keeper. With no lease, a distant one is abandoned at once for a keeper at home: after a power cut, that saved a second.

**After a cut** there is no lease to save, and the count is what matters: up to 200 ms until a SYN gets through, TCP, TLS, the ask,
the keeper's round, and then the feed, which takes two round trips while TCP's window opens. The last two ran after the proof, and a
[bug](../bugs/early.md) added a second dial before them. Now the feed is asked for as soon as its lane is up, beside the first proof.
[The figures](../measurements/separate-machines.md#three-slow-recoveries-explained) are from separate machines.

**Reloading.** Dropping the policy when a snapshot begins would refuse calls needlessly in a small cluster; keeping it
until the snapshot ends would hold two policies at full size. So the old one decides until its lease is over, and goes then.

**The order in a check.** The lease is loaded first, then the policy is read, then the clock. Loading the lease last
looks more careful and is wrong: a gate paused after reading the policy could wake, get a lease for a later version,
and answer from the earlier one. `TestAPauseWhileThePolicyIsReadIsSeen` holds the order.

## A snapshot that is nearly loaded

On [twenty gates](../measurements/twenty-gates.md#the-regions-death-and-return), some dropped a distant snapshot after 58 s for one at home, which took 20 s more.
A gate with no lease now stays once the rest, at the pace so far, would take less time than the fastest whole load of those runs. That is 200 ns a key or session, or 9 s at full size.
It stays until it has a lease, since a keeper that has just returned may lack the updates that follow the snapshot. It gives up after one and a half times that whole load, so a feed that slows down costs 13.5 s at most.

A fixed part, such as half, would keep a gate on a very slow link for minutes, and lose the second that a small cluster saves after a power cut. We did not try it.
The rule is tested only in virtual time, by `TestADistantSnapshotIsKeptOnlyIfItIsNearlyLoaded`. It gains nothing for a gate with 10 to 20 s left, whose own keeper is as busy as that one was.
