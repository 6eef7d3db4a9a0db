# Ten million a second, again

**With affinity, 100 gates again decided 10M calls a second for two minutes, twice, and no answer was wrong. Neither run counts, because tenants over their limit got 90 to 91% of it and the bar is 95%.**
The tail is missed too, affinity is still required at 40 gates a region, and a cold start is worse than [last time](ten-million.md). The runs found one bug, in restarts, and its fix stands.

| What | Bar | Seen | |
|---|---|---|---|
| 100 gates | 10M a second for two minutes | 10.00M | met |
| The run counts | 99.8% first time, and 95% of an exceeded limit | 99.88% and 90.7% | **missed** |
| Decisions a CPU-second, against 10 gates | Within 20% | 145,600 against 143,300. Single gates were from 19% under that to 66% over. | met by the mean and the slowest gate, but the fastest are outside it |
| p99.9 with affinity | 9 ms, since the floor was 6 | 10.9 to 19.9 ms | **missed** |
| The busiest keeper | Half of its 8 cores | 1.8 | met |
| Bytes between regions, and log entries | They do not follow gates | Twice the bytes of 10 gates, and about three times their entries for quota | **missed** |
| 2M a second over plain HTTP | The same bar on the tail | The rate was kept, but the generators fell behind | **missed,** and says little |
| The busiest region loses power | No `stale` elsewhere, and its sessions are honoured | So it was | met |
| The others' tail meanwhile | As above | The nearest region was overloaded | **missed** |
| It decides again | In 12 s | 7.8 to 11.2 s | met |
| Every node is restarted in turn | No call fails behind nginx | None of 850,000 | met |
| First time meanwhile | 99.8% | 99.799% | **missed** |
| 10% of packets are lost between two regions | No `stale` | None in 300M calls | met |
| A restarted gate is ready | In 5 s | 5.2 to 10.3 s | **missed** |

## Method

It is [the same as before](ten-million.md#method): full-size data, a site for each region with the round trips of `normal`, gates of four cores with a generator beside each, and a cold start for every run.
Figures are for the time after the warm-up, which was 60 s, or 30 s on 20 gates. Each is of one run, and no run is left out. The hosts were shared and noisy, and the slowest machine took several times as long as most to verify its part.

Several clusters of 20 gates ran side by side, and all but one of them had keepers of four cores. Bytes between regions are what the nodes' TCP connections sent.
**Two runs were disturbed by our own mistake:** a few machines were still verifying the run before. The table marks them.

Importing 40M keys took 230 s at 08cbfc5, against 138 s before there was [an index of keys](key-index.md). Meanwhile the slowest of 2,956 revocations took 649 ms, and no gate was ever unready. All of the seeding took 555 s.

## Ten gates and a hundred

| | 10 gates, disturbed | 10 gates | 100 gates | 100 gates, disturbed | 100 gates, no affinity |
|---|---|---|---|---|---|
| Commit | 7ad5421 | 5cb2257 | ca4fd20 | 6ea7f53 | 7ad5421 |
| Seconds measured | 120 | 120 | 120 | 120 | 60 |
| Decisions a second | 999,988 | 999,918 | 10,000,225 | 9,995,210 | **9,682,647** |
| Allowed first time (bar 99.8%) | 99.94% | 99.94% | 99.88% | 99.83% | **95.7%** |
| Share of an exceeded limit (bar 95%) | 96.1% | 95.3% | **90.7%** | **90.0%** | **73.6%** |
| `stale` answers | 0 | 0 | 0 | **146,116** | **11.9M** |
| Local | Held | Held | Held | **Broken** | **Broken** |
| Thousand decisions a CPU-second of the gates | 142.4 | 143.3 | 145.6 | 145.7 | **71.2** |
| The same, least and most of any gate | 129 to 165 | 130 to 169 | 116 to 237 | 118 to 212 | 14 to 122 |
| Calls that waited for a neighbour | 0.04% | 0.01% | 0.06% | 0.08% | 9.2% |
| Quota's messages a second inside regions | 990 | 200 | 10,000 | 15,300 | 3.9M |
| p99 in the worst region, in ms | 57 | 53 | 6.5 | 17 | late |
| p99.9 in the best and worst region, in ms | 2.3 to 112 | 6.8 to 92 | 10.9 to 19.9 | 12.7 to late | 175 to late |
| The floor's p99.9, in ms | 13.7 | 10.9 | 6.0 | 7.9 | 18.5 |
| The busiest keeper, in cores of its 8 | 0.64 | 0.84 | 1.71 | 1.81 | 2.42 |
| MB a second between regions | 4.1 | 3.9 | 8.1 | 8.1 | 8.6 |
| Of those, quota's messages; what gates sent | 0.53; 0.07 | 0.50; 0.07 | 1.72; 0.84 | 1.72; 0.84 | 1.66; 0.84 |
| Log entries a second for quota | 51 | 42 | 136 | 132 | 238 |
| Memory of the largest gate and keeper, in GiB | 2.1, 1.4 | 2.0, 1.4 | 2.0, 1.4 | 2.0, 1.4 | 1.9, 1.4 |

The second run on ten gates shared its network with the second test of packet loss, below. Its worst region had a floor of 17 ms, and the other four had a p99.9 of 26 ms or less.

No run had a wrong allow, a wrong refusal or an overspent window. **The promise Local was broken in every run on this page, if its cold start is counted,** by answers that took 50 ms or more at busy gates.

In the second run on 100 gates, all of the `stale` answers after the warm-up came from one gate. Its machine was verifying until 83 s into the run, and its last `stale` answer came before that.
One other gate shed 13,000 calls as `overloaded`, and we do not know why. Its generator was late for 29% of its calls, so we suspect the machine.
A rehearsal of 60 s on ten gates, at 08cbfc5, allowed 99.95% and 96.5% after its warm-up.

**A decision costs more than it did.** The gates decide 146,000 calls a CPU-second, where they decided 254,500 at df0235c. Since then they have begun to count usage, and the stream [is no longer paced](loans.md#figures). We did not measure the share of each.

**The share of an exceeded limit has not moved,** and neither has our reading of it: the budget for quota's messages between regions is spent, at 1.72 MB a second. We still have not tried a larger one.

**Bytes between regions have nearly doubled** at both sizes, from 2.3 and 4.5 MB a second. The growth is in what keepers send, and we did not break it down. What gates send to distant keepers still follows their number.

**Affinity is still required at 40 gates a region.** Loans let more calls through than last time, when the figures were 92.5% and 40%. But the cluster stayed overloaded, and its gates now lose their leases.
`share_empty` fell throughout the run, while `stale` rose from 1.4M in the sixth ten seconds to 2.2M in the last. Most of those were in the region of 40 gates. Regions of eight were not overloaded at the same rate for each gate.

## The cold start got worse

| With affinity on 100 gates, in the first 20 s | df0235c | ca4fd20 | 6ea7f53 |
|---|---|---|---|
| Allowed, of what a central counter allows, in each 10 s | 57% and 85% | 55% and 85% | 55% and 86% |
| `stale` | 67,000 | **11.6M** | **11.9M** |
| `version_ahead` | 5.2M | 15.8M | 15.3M |

So about as many calls are refused, but now gates lose their leases, and then they refuse calls that have no limit too. A revocation took up to 1.65 s to be enforced, where the promise is 2 s.

We repeated the first 30 s on 70 gates at 1433f93, to take a trace of one gate. That run had 4.9M `stale` answers and no wrong one, and in its last 10 s it allowed 98.2%.
The gate's machine was 12% idle. The gate used 1.5 cores, and most of the rest went to the generator and the virtual network. The backlog was in the gate: its feed's reader spent half of its time waiting to hand on a message.
The feed spent a third of its time waiting for the holder to take the ledger's updates, one at a time. On average 177 goroutines were waiting for a processor, and the feed waits among them at each hand-over.

Our reading is that this feeds itself. A feed that lags makes calls with a version token wait, each in a goroutine, and one gate had 6,656 calls waiting. The feed stops waiting for the holder only if one update takes 200 ms,
so many slow updates cost the lease and never trip that guard. Since e81a5b8 [the feed waits only for updates that change a limit](hostile-peers.md#the-feed-waited-too-often), and the rest are applied many at a time.
**That has not been run on many gates,** so we do not know that it cures the cold start. A call that waits for a version still takes a goroutine.

## A restarted gate refused 45,000 calls

These runs had 20 gates at 2M calls a second, without affinity. One gate at a time in each region was restarted, and then each keeper. Each region also had nginx with the shipped config, taking 1,000 calls a second.

A new gate [is ready once it can borrow](quota-joining.md), about 2.5 s before it is dealt units. But it looked for its [lender](loans.md) in the roster of the open window, where it was not yet listed, and found none.
So all of its limited calls queued for its holder, which takes 1,024, and the rest were refused. The two features were built apart, and no small test filled that queue. Now such a gate borrows like any other (c77d3ea).

| | Before (802fbb1) | After (1433f93) |
|---|---|---|
| `quota_unavailable` | 895,734 | 10,073 |
| Calls left unanswered as gates stopped | 454,948 | 405,547 |
| Allowed first time; on the gates that were up | 99.472%; 99.605% | 99.799%; 99.918% |
| Share of an exceeded limit | 94.9% | 95.3% |
| Calls through nginx that were allowed; the slowest | All 850,000; 269 ms | All 850,000; 190 ms |
| Local, after the warm-up | Broken | Held |
| A gate was ready again after; the median | 4.6 to 12.6 s; 7.5 | 5.2 to 10.3 s; 7.9 |

The unanswered calls are about 20,000 at each stop, as last time, when we put them down to the lab's stream client, which ignores GOAWAY. The gate had a part in it: a stream stays open until it has answered the calls that it has taken,
and calls sent meanwhile got no answer. Since d164fe3 they get `stale` at once, but the run has not been repeated. A gate took 3.2 to 3.4 s to stop. Reading its copy took 5.9 s at the one gate whose log we read.

## The other runs at two million

**The busiest region lost its power** for 46 s, behind a silent cut, at 802fbb1. Its generators were on other machines. No other region answered `stale`, changes paused for 0.27 s at most, and no session was refused wrongly.
Its gates decided again 7.8 to 11.2 s after the power returned, all from their copies. Three of them then refused 123,000 calls as `quota_unavailable`. That looks like the bug above, but we did not repeat the run.

The lab's clients all move to the nearest region, so us-west's four gates went from 100,000 calls a second each to 300,000. Last time they recovered in 12 s. **This time they were overloaded until the region returned:**
they shed 794,000 calls, left 826,000 unanswered and broke Local, and for most of the outage their median was 81 ms. The other three regions had a p99.9 of 8.1 to 12.1 ms, over floors of 3.7 to 4.6. After the warm-up, 99.36% were allowed first time.

**Ten per cent of packets were lost,** each way, between us-east and ap-east for two minutes, at 802fbb1. No call of 300M got `stale`, and changes paused for 0.35 s at most. But the leader was in us-west, so the log did not cross that link.
We also stopped the verifier too soon. It had judged 18 of the 20 parts, with no wrong answer.
So we ran it again at 5cb2257, with the loss between the leader's region and ap-south, one of the farthest from it. Again no call of 300M got `stale`. In ap-south, 1,475 calls were told that the gate was behind their version or session.
No answer was wrong. After the warm-up, 99.93% were allowed first time, and tenants over their limit got 94.7% of it.

**Plain HTTP** ran with affinity on machines of 8 cores, at 802fbb1. It kept the rate and counts (99.94% and 95.9%), at 1.9 cores a gate. Its p99.9 was 60 ms to 2.9 s by region, over a floor of 10.7.
The generators came late to 18% of their calls, and one of them to nearly all, so this still says little about the gates. Larger machines did not cure that, as we had expected they would.

**Forty empty gates** on one keeper were all ready after 50, 57 and 75 s in the three runs. Four took 13 to 20 s.

## Not measured

We did not run with real routing across the network, with a ramp in place of the step, or with faults on 100 gates. We did not time an empty gate against a plain download here, or repeat the import on `harsh`.
