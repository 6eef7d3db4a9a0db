# On separate machines

**This page is a record, and decides nothing.** It has what power cuts, slow disks, lost packets and wrong clocks did on separate machines, and the bugs that they found. The runs had the first design of quota.

On one machine a killed process keeps its page cache, a proxy loses no packet, and there is one clock. So we ran
Tollgate on virtual machines of 2 or 3 cores, a site for each region, with the round trips of `normal` and `harsh`.
Three clusters each took 34,000 calls, 50 changes and 200 new sessions a second, on 200,000 keys, with limits, for
four or five minutes. The verifier judged each merged record: 8 to 9 million answers.

| Cluster | What was done to it |
|---|---|
| Power | Power loss, which drops what was not synced: one region (twice the leader's), two, and all five at once, twice. Then a machine was destroyed and replaced by an empty one. |
| Wear | A disk capped at 20 operations a second, on a follower and on the leader. Silent cuts of 10 s: one region, two, and each way alone. Then 1%, 5% and 10% loss at every machine, with 20 ms of jitter and 5% reordered. |
| Clocks | Steps of 100 ms, 5 s and an hour, both ways, on a gate, a follower and the leader. Then five starts with a clock wrong by as much. |

**Keeping the record true.** Generators ran on machines whose power and clocks were left alone, and wrote to memory.
Clocks were set from one machine before a run, to 0.2 ms, and the record allowed 5 ms. By the end a generator's had
drifted by up to 5.2 ms, and a node's by 13 ms, inside the usual tolerance of 25 ms. Faults were timed by UDP
heartbeats, and a heal was dated 150 ms before the first packet came through.

## The figures

These are of one run on each network, after the fixes below. Every promise held in both.

| | `normal` | `harsh` | Bar |
|---|---|---|---|
| `stale` elsewhere, on losing the leader or two regions | 0 | 0 | 0 |
| Longest pause in changes, with one region lost | 1.44 s | 1.81 s | 2 s; 5 s on `harsh` |
| With two | 1.16 s | 1.53 s | 5 s |
| Deciding again after a cut of 10 s, worst of 11 | 1.03 s | 1.78 s | 2 s |
| Deciding again after all five had their power back | 2.33 s | 3.23 s | |
| An empty machine's gate deciding | 1.58 s | 2.71 s | |
| Longest pause with a capped disk | under 1 s | under 1 s | |
| Longest pause at 10% loss | under 1 s | **17 s** | |
| `stale` at 10% loss | 0 | 28 | |

## What broke

**A stepped keeper set its gates back.** The first run allowed five expired keys, and 423 allows named the wrong window.
We had made a forward step count as time that passed, so that a lease cannot outlive [a frozen machine](../decisions/proof.md), and
thought that a clock which runs fast is always safe. It is so only for the holder of a lease. A keeper also tells a gate how
long it held the ask, and "an hour" put the gate back by half an hour until the next proof. Now only gates count steps (913ce0f).
A gate whose own clock jumps forward by seconds still answers `stale` until its next proof: some tens of calls here, and [thousands](../audits/audit-1.md) in a later run.

**A keeper that started 100 ms ahead was believed,** on `harsh`, and 950 allows named their window early. A clock was refuted
only by a majority, and 260 ms away an error of 100 ms cannot be seen. The easy fix is to suppose that paths are as long one
way as the other, but then a congested uplink moves an honest clock, and delay has caused a wrong answer. So we suppose it only
when a keeper has just started and some other clock is in certain conflict with it (d4f00ad). A start that is wrong by less than
the tolerance plus half the trip to the nearest neighbour still passes. The same keeper misled a healthy gate in another
region, whose spare it was; a gate now goes by its chosen keeper (b17df31).

**A heal took 2.55 s** on `harsh`, and three of eleven took over 2 s. TCP repeats a lost SYN after a second, which the lab's proxies
cannot show. A dial now starts a fresh attempt every 200 ms (fc82f37). The worst went to 1.78 s, and on `normal` from 1.39 to 1.03.

**Loss fed on itself.** A keeper that sees no progress for a second sends its whole queue again, and the leader appended every
copy. On `harsh` the log reached 783,000 entries, changes paused for 15, 22 and 23 s, and 3,801 calls were `stale`. With copies
dropped (2262231) it reached 149,000. We took that for the whole cause, and it is not: one pause of 17 s remains, and we found
why [only later](#three-slow-recoveries-explained). The lab gives a change 3 s before it tries elsewhere, so a pause may be a log that moves but lags by more than that.

**A replaced gate seemed to take 23 s,** though its log said 1.5 s. The generator was still retransmitting to the old machine (ac5cb55).

## Again, after later fixes

At 71ccaf5, someone who wrote none of it repeated the campaign with the same faults and seeds, once on each network.
The verifier found no violation in 26 million answers on each.

| | `normal` | `harsh` | Bar |
|---|---|---|---|
| `stale` elsewhere, on losing the leader or two regions | 0 | 0 | 0 |
| Longest pause in changes, with one region lost | 1.03 s | 1.41 s | 2 s; 5 s on `harsh` |
| With two | 1.30 s | 1.42 s | 5 s |
| Deciding again after a cut of 10 s, worst of 11 | 1.05 s | **2.03 s** | 2 s |
| Deciding again after all five had their power back | **5.24 s** | **4.92 s** | |
| An empty machine's gate deciding | 1.42 s | 2.61 s | |
| Longest pause at 10% loss | under 1 s | 1.34 s | |
| `stale` under loss | 0 | 26 | |
| `stale` at gates that were up, while clocks were stepped | 215 | 286 | |

One heal missed its bar, by less than the 150 ms by which heals are dated early; the next worst took 1.64 s. The pause of 17 s
did not recur, which one run cannot call a fix. The return from a blackout got slower: on `normal`, keepers took 1.4 to 2.1 s from
their start to begin recovering, against 0.8 s before, with about as much log to replay. The next section says why.

The [outside audit](../audits/audit-1.md) watched a fourth cluster for 90 s on `normal`, through a cut of one region for 9 s and a power loss in all five.
Every promise held, over 48,926 calls, 1,112 edits and 392 sessions.

## Three slow recoveries, explained

Two clusters ran side by side on machines of 2 cores, under the load above and the same faults. "Before" is 65f77e8's product, and "after" is df53dc9's,
or a little earlier or later. The verifier found no violation in any run. Each cell is one or two runs.

| | Before | After |
|---|---|---|
| Deciding again after a cut of 10 s, `harsh`, 22 heals | 0.98 to **2.07 s** | 0.72 to 1.25 s |
| After all five had their power back, the last gate, `harsh` | 3.6 to 4.9 s | 3.1 to 3.3 s |
| The same on `normal` | 3.2 to 3.3 s | 2.0 to 2.2 s |
| `harsh`, 10% loss at every server: what the leader sent in two minutes, with BBR | 173 MB | 36 MB |
| Its longest send queue | 4.2 MB | 0.26 MB |
| `harsh`, 10% loss each way and 2 Mbit/s between regions: longest pause in changes | **52 s** | 5.3 s |
| Changes of unknown outcome; `stale` answers of 4M | 1,992; 121,290 | 3; 2,433 |

**The heal.** The gates' logs showed each choosing a distant keeper, and leaving it 25 ms later. A spare's feed lane had broken in the
cut, and was never dialled again, because it waited for a lock that the chosen keeper's lane held. Fixing that alone gave 1.65 s at worst, and
[asking for the feed early](../decisions/gate-failover.md) the rest. We had expected the cost to be in TCP and TLS.

**The power cut.** The state has no write-ahead log, and Pebble flushes only a full memtable. In the second campaign some keepers had never flushed, and
replayed the import and all since; in the first, most had flushed after it. Replaying 25,000 entries took 0.5 to 1.4 s here. Moving the heap to huge pages,
which was new, took 0.2 to 0.4 s of the same second. A late keeper then cost more than its lateness: the best log campaigned before it could vote, and tried again only a second
later. Now old rows are flushed, and the campaign comes the moment that it can be won. What is left is about ten round trips: two to dial, two to hear everyone,
two to elect, and the rest to begin each run and prove it. We did not see 5.2 s again, so the shares of these causes in it are inferred.

**The pause.** It was no storm of elections, since the term had not changed. Loss makes a lane slow, and three timers took slow for lost. Raft sends a probe
again, with up to 1 MiB, at every heartbeat; a fetch was repeated every 700 ms; and the whole outbox every second. The copies queued behind their originals and delayed
the next message, which was copied in turn. With loss alone, today's smaller log survived that, so we narrowed the links until it did not.
Now [nothing is repeated while it may be on its way](../decisions/links.md).

**What loss still costs.** At 10% on `harsh`, a distant lane is silent for 1.5 s every half minute or so, and is dialled again. The slowest changes in a hundred take 5 to 9 s, as before.
Gates go `stale` for a second or two now and then: 3,309 and 23,615 answers of 4M in two runs, against 10,470 and 732 before, which shows no gain.
That was [explained and mended later](../decisions/packet-loss.md).

At 74eb023 one run on `normal` had power losses, capped disks, 11 heals (0.88 s at worst) and loss. The verifier passed 10.2M answers, and the outside audit,
on the cluster beside it, 159,374.

## What this did not show

- Under loss a gate often leaves its own keeper, whose proofs come in bursts, for a distant one. It keeps its lease, but
  answers `quota_unavailable` to a few calls in a hundred, and on `harsh` to one in six while the log lags.
- Packets could be 60,000 bytes, so slow start was over at once. On a real path, catching up after a cut takes longer.
- Power loss tore no block, the state was small, and each region had one keeper.
