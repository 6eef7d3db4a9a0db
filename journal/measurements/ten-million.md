# Ten million a second

[The same runs were made again later](ten-million-again.md), and that page has the present figures.

**With affinity, 100 gates decided 10M calls a second for two minutes, and none of the 1.2 billion answers was wrong.** The run does not count, because tenants
over their limit got 91% of it and the bar is 95%. The tail is missed too. Without affinity the same cluster refuses 7.5% of the calls that it should allow, so at
this size affinity is required. The first attempt collapsed, and the changes that it led to stand.

## Method

Every keeper had a virtual machine of 8 cores, and every gate one of 4, on shared AMD EPYC hosts. Each region was a site, with the round trips of `normal`. The regions
had 40, 20, 20, 10 and 10 gates, or that shape scaled down. The data was `plans` at full size, seeded once with ten gates. Before each run the keepers' disks were put back and
the gates began empty. The scenario is `scenarios/scale/ten-million.yaml`. Each figure is of one run, and no run is left out.

- **Every run is a cold start.** The traffic steps from nothing to the full rate, on a cluster that knows no tenant's home and no route. Figures are for the time after the warm-up
  (60 s, or 30 to 45 s in the shorter runs), unless they say otherwise.
- **A generator ran beside each gate.** The network adds 1 ms or more, and carries only about 70,000 requests a second to a machine. With real routing, each generator would send about that
  many small packets. So with affinity each drew only the calls that belong to its own gate (`routed: true`). The gates' load is the same, but the latencies leave out the hop from a router.
- **The record was verified in parts,** by tenant, once whole and once without the warm-up. The parts' calls add up to what the generators sent.
- **The machines are noisy.** A server that does nothing had a p99.9 of 4 to 14 ms over all machines, and from 1 to over 20 ms on any one. Processors differ too.

## The first attempt: a collapse that fed itself

At 1903b6c, ten seconds into the traffic, 7% of calls were being allowed, and it never got better. The keepers were nearly idle. Gates had up to 13,750 goroutines queued on the lock of their holder.

On a cold cluster with affinity, a gate gets all of a tenant's calls and is dealt a 200th of its units. So nearly every call asks the holder. The feed takes the same lock for each change to the
ledger, and so does the heartbeat, which also waited for the loop to run out of work. Both fell more than a second behind. Gates lost their leases 759 times in a minute, and keepers dropped them from the roster.
A gate that is not in the roster is dealt nothing, so all of its calls waited. The reviews that would have moved the weights came last in the loop's order, and never ran.

The fix (99e0342) has three parts. Calls take a turn before the lock, as do frames from other gates, so that the feed waits behind one of each. At most 1,024 calls queue, and the rest are refused at once. And the loop gives each
kind of work its own portion, and sends its messages every tick whether or not it has caught up. The profile pointed first at the search through old rosters, which took 14 to 50% of the CPU. That was only a symptom of
their churn, and we left it alone.

## The second attempt: small regions could not afford to poll

The cluster now recovered in under 20 s, but after two minutes the two smallest regions were still refusing several calls in a hundred. A region must poll the others before it asks for new weights, and polls
come out of a budget that follows its number of gates. Replies came out of the same budget, and every region gets about as many requests to answer. So the small ones had nothing left. Now the asker pays for a reply (15e2429).

| `share_empty` a second, at | 10 s | 30 s | 60 s | 120 s | 170 s |
|---|---|---|---|---|---|
| The sender pays for a reply | 1,017,000 | 553,000 | 388,000 | 131,000 | 26,000 |
| The asker pays | 1,333,000 | 91,000 | 11,000 | 11,000 | 11,000 |

The two runs differ in other commits too, and only the second had the turn for frames. The simulation's table did not move, since its regions are alike in size.

## The third attempt

The 100-gate runs are of df0235c with the two changes above.

| | 10 gates, affinity (def537f) | 100 gates, affinity | 10 gates, none (8c8a8d8) | 100 gates, none |
|---|---|---|---|---|
| Decisions a second | 1,000,096 | 10,000,121 | 1,000,184 | 10,002,135 |
| Allowed first time (bar 99.8%) | 99.95% | 99.91% | 99.86%, with the cold start | **92.5%** |
| Share of an exceeded limit (bar 95%) | 96.5% | **91.1%** | 94.8%, with the cold start | **40%** |
| Decisions a CPU-second of the gates | 235,500 | 254,500 | 153,100 | **73,200** |
| The same, least and most of any gate | 166,000 to 280,000 | 186,000 to 343,000 | 111,000 to 213,000 | 66,000 to 84,000 |
| Calls that waited for a neighbour | 0.008% | 0.038% | 0.32% | 7.9% |
| Messages a second inside regions | 0 | 9,400 | 157,000 | 6.4M |
| p99 in the worst region | 4.0 ms | 6.0 ms | 10.5 ms | **128 ms** |
| p99.9, best and worst region; the floor | 5.7 to 12.3 ms; 4.1 | **12.3 to 18.4 ms**; 6.8 | 7.3 to 29.7 ms; 8.1 | **156 to 176 ms**; 12.6 |
| The busiest keeper, in cores of its 8 | 0.32 | 1.10 | 0.43 | 1.48 |
| Bytes a second between regions; quota's messages among them | 2.3M; 0.55M | 4.5M; 1.72M | 2.7M; 0.91M | 4.6M; 1.67M |
| Log entries a second for quota | 42 | 98 | 61 | 240 |
| Memory, largest gate and keeper, in GiB | 1.94, 1.07 | 1.93, 1.27 | 1.97, 1.04 | 1.85, 1.25 |

No run had a wrong allow, a wrong refusal or an overspent window, not even the collapse. **But overload breaks the promise Local,** as the verifier judges it: refusals that took 50 ms or more, because the call waited
for a neighbour that was too busy to answer. That happened in all four cold starts of 100 gates, and throughout the run without affinity. With affinity it did not happen after the warm-up.

**The cold start is still costly.** With affinity, 57% of what a central counter allows was allowed in the first 10 s, 85% in the next, and 99.87% in the sixth ten. In the first 20 s, 5.2M calls got `version_ahead` and 67,000 got `stale`,
so the feed still fell behind at some gates. A later profile showed half of the loop's time going to a sweep of all waiting calls, made once for each account that waited. That is now made once a tick (def537f), which has not been run on 100 gates.

**The share of an exceeded limit** falls with the rate because the budget between regions is spent: 1.72 MB a second, of 1.7. That is our reading, and we did not try a larger budget. A message costs 34 bytes on 100 gates
and 16 on ten, since two gates seldom have more than one for each other in a tick. Keepers could merge frames by region, and the same budget would buy twice as much.

**Bytes between regions doubled,** with ten times the gates and ten times the calls. Besides quota's messages, the gates themselves sent 0.8 MB a second to distant keepers, against 0.07. By arithmetic most of that is their
tallies, which go to every keeper that a gate has dialled. So that part does follow gates.

**Without affinity** each call lands on one of up to 40 gates, and most plans have fewer units a second than that. Messages between neighbours have no budget, and they filled the holders. Even the regions of ten gates
were overloaded at this rate, though a region of eight was not at 2M a second. The run was stable, and improved slowly.

## Faults at two million a second

These are at def537f, on 20 gates without affinity.

**The busiest region lost its power** for 40 s, behind a silent cut. Its generators were on other machines. No other region answered `stale`, changes paused for 0.23 s at most, and the sessions made there were honoured.
Its gates were ready 5.2 to 8.2 s after the power returned, from their copies on disk. Seven of the eight had decided a call by 7.9 s. The last was ready at 6.3 s, but decided its first call at 12.3 s, and we did not find out why.

The tail was missed. The lab's clients all move to the nearest region, so us-west's four gates went from 100,000 calls a second each to 300,000 on average, and unevenly. They shed 1.4M calls as `overloaded` in the first 12 s.
The other three regions had a p99.9 of 4.5, 6.6 and 17 ms, with a floor of 7.6. When the clients came back, all within three seconds, the region started cold: 4.6% of all calls in those ten seconds were not allowed, and Local was broken there.

**Every gate and keeper was restarted in turn,** one gate at a time in each region, and then the keepers. Each region also had nginx with the shipped config in front of its gates, taking 1,000 calls a second beside the 2M.
All 790,000 of those were allowed, and the slowest took 92 ms. A gate took 3 to 4 s to stop, and 5 to 9 s to be ready again.

Of the 2M a second, 99.799% were allowed first time, which misses 99.8%. Two thirds of the loss is about 20,000 calls left unanswered at each stop. A stopping gate takes no more calls on a stream, and sends GOAWAY. The lab's stream
client ignores that, and never sends a call again, so we think that the fault is the lab's. Local was broken briefly at one gate, where 237 refusals took over 50 ms.

**Plain HTTP,** with affinity, kept the rate and counts after its warm-up (99.95% and 95.8%), at 1.1 cores a gate. Its tail says nothing about the gates: on four shared cores the generators came late to 15% of their calls, and p99.9 was 0.4 to 5 s.
It needs machines of 8 cores, as [before](scale.md#again-at-a5a4509).

## Starting a hundred gates

Forty empty gates on one keeper were all ready after 112 s at 1903b6c, and gates changed keeper 608 times meanwhile. With [shared snapshots](../decisions/gate-copy.md) it took 39 and 49 s, with 0 and 13 changes. One keeper then sent about 900 MB a second.

## Not measured

We did not run with real routing across the network, with a ramp in place of the step, with faults on 100 gates, or with more than 40M keys.
