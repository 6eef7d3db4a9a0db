# Ten million a second, again

**With affinity, 100 gates again decided 10M calls a second for two minutes, twice, and no answer was wrong. Neither run counts, because tenants over their limit got 90 to 91% of it and the bar is 95%.**
The tail is missed too, affinity is still required at 40 gates a region, and a cold start is worse than [last time](ten-million.md). The runs found one bug, in restarts, and its fix stands.
[Later runs on 48 gates](#later-on-48-gates) count, and have a better cold start. The 100 gates have not been run again.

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

Importing 40M keys took 230 s at 08cbfc5, against 138 s before there was [an index of keys](../decisions/key-index.md). Meanwhile the slowest of 2,956 revocations took 649 ms, and no gate was ever unready. All of the seeding took 555 s.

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

**A decision costs more than it did.** The gates decide 146,000 calls a CPU-second, where they decided 254,500 at df0235c. Since then they have begun to count usage, and the stream [is no longer paced](../superseded/loans.md#figures). We did not measure the share of each.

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
so many slow updates cost the lease and never trip that guard. Since e81a5b8 [the feed waits only for updates that change a limit](../decisions/hostile-peers.md#the-feed-waited-too-often), and the rest are applied many at a time.
That helped [on 48 gates](#the-cold-start), but those did not go `stale` even without it. So we do not know that it cures the cold start of 100.

## A restarted gate refused 45,000 calls

These runs had 20 gates at 2M calls a second, without affinity. One gate at a time in each region was restarted, and then each keeper. Each region also had nginx with the shipped config, taking 1,000 calls a second.

A new gate [is ready once it can borrow](../superseded/quota-joining.md), about 2.5 s before it is dealt units. But it looked for its [lender](../superseded/loans.md) in the roster of the open window, where it was not yet listed, and found none.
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

## Later, on 48 gates

**Decision, which stands.** Once 100 waits of one kind have taken 25 ms within a second, a gate waits less for the next second (`gate/slowwaits.go`). Waits for units of short windows then end 25 ms after the call arrived,
and only calls with `Tollgate-Max-Wait` wait for a version. That halves the slow answers of a cold start, and refuses more calls in its first ten seconds.

The method is the same, with full-size data, 4.8M calls a second and affinity. The regions had 20, 9, 9, 5 and 5 gates. Each column is one run, and the last 60 s of its two minutes are warm.

| | 7cf4992 | 39f7f8b | With shorter waits |
|---|---|---|---|
| **The first 20 s, of 96M calls** | | | |
| `stale` | 0 | 0 | 0 |
| `version_ahead` | 1.91M | 79,000 | 33,000 |
| `overloaded` | 1.01M | 569,000 | 396,000 |
| `share_empty` | 4.72M | 1.78M | 2.88M |
| Decisions that took 50 ms or more | 7.03M | 3.33M | 1.55M |
| Allowed first time, in each 10 s | 85.5% and 98.2% | 95.0% and 99.8% | 93.2% and 99.6% |
| **Warm** | | | |
| Allowed first time (bar 99.8%) | 99.91% | 99.96% | 99.93% |
| Share of an exceeded limit (bar 95%) | **92.4%** | 96.9% | 95.9% |
| MB a second between regions; quota's part | 7.5; 1.7 | 8.1; 2.7 | 8.7; 2.7 |
| Log entries a second for quota | 82 | 107 | 111 |
| Cores of all gates; of the busiest keeper | 22.0; 1.2 | 20.2; 1.1 | 22.4; 1.1 |
| **The whole run** | | | |
| Wrong answers; overspent windows | 0; 0 | 0; 0 | 0; 0 |
| Findings against Local | **56** | **139** | **2** |

The last column is 33aec2d, except that it timed a wait for a version from the call's arrival, and not from its first check. Its generators were late for about 3.7M calls between 45 and 70 s, and its gates refused more then.
We put that down to the hosts, but cannot rule out that shorter waits added to it. Otherwise its warm seconds had as many `share_empty` answers as those of 39f7f8b.

### The cold start

**No gate went `stale` with any of the three builds,** so 48 gates do not reproduce that failure. The feed does lag far less since e81a5b8: `version_ahead` fell to a twenty-fourth.

Local is judged for each gate and kind of call, in each of the record's 48 parts. A finding means that nine in ten such calls took 50 ms. Those that we read were all of 429s, which most tenants get only in the cold start. There were two causes.

1. **On every gate, calls waited for a holder that was behind.** Each gate had at least 13,000 slow answers, about as many as it had refusals. A call may wait 100 ms for its region's holder, and the verifier cannot tell that from a trip abroad.
   With shorter waits, the median gate had 8,000 slow answers where it had 35,000.
2. **A few machines were starved, and not always the same ones.** On one, the host withheld 14% of the time, the virtual network took a core, and the gate got 1.5. It had 12,400 goroutines in waits for a version that should last 5 ms.
   Five such gates had two thirds of the slow answers that remain, and **both remaining findings are at the worst of them. That is not cured.** The promise assumes a gate that is within its capacity, and these were shedding calls.

| Option, in runs of 20 s | Slow answers | Against it |
|---|---|---|
| No change | 2.81M | |
| Always end a wait at 25 ms | Not run | A call would no longer outlast a neighbour that hangs, which takes 80 ms to notice. |
| End waits at 25 ms while many are slow | 1.46M, with the next row in two regions | It refuses some calls that would have been served. |
| Do not ask the holder at all meanwhile | 373,000 in us-west, against 478,000 in eu-west with the row above | It refused 2.1M calls there, against 481,000. |

### Restarts

**The bar of 5 s is met on most machines, and missed on slow or shared ones.** The copy's rules are now compiled while earlier parts are applied (4574829). On ten idle gates, three times each, that took the mean time to read a copy from 3.11 to 2.71 s.
A second attempt compiled five parts at once. It gave 2.63 s, which is within the noise, so we left it out.

| From the start to `/readyz` | Before | After | Under 5 s, after |
|---|---|---|---|
| Killed while the cluster takes 500,000 calls and 5,500 sessions a second, with no generator on its machine | 2.4 to 4.9 s | 2.0 to 5.1 s | 14 of 15 |
| Killed in an idle cluster, with every other gate at once | 2.6 to 6.8 s | 2.6 to 6.1 s | 24 of 30 |
| Stopped at 4.8M a second, with a generator on its machine | 4.5 to 7.4 s | 3.9 to 7.6 s | 3 of 10 |

The first and last rows are too noisy to show a gain, and their earlier build also had huge pages under its heap. The journal's length matters more than the change does. In the last row, gates with under 20 MB of it were ready in 3.9 to 5.5 s,
and those with 54 to 60 MB, which is about the most there can be, in 5.1 to 7.6. Shorter journals would meet the bar more often, at the cost of more checkpoints.

### Empty gates

**Both bars are missed with real gates on separate machines.** The snapshot was 763 MB without plans and 798 MB with them. A plain download is one file of 767 MB over HTTP, from the same keeper.

| | A plain download | The gates are ready after | Ratio | Bar |
|---|---|---|---|---|
| One gate at 1 Gbit/s, on five machines | 6.2 to 6.6 s | 9.1 to 11.3 s | 1.4 to 1.7 | 1.25 |
| One gate with no cap | 3.8 to 7.1 s | 8.8 to 11.9 s | 1.5 to 3.0 | 1.25 |
| Twenty at once, with no cap | 5.3 s for one | 16.7 to 20.4 s | 3.9 | 3 |

The ratios allow for the difference in size. One gate took 6.1 to 11.4 s to load its snapshot, about as long with the cap as without, so the link is not the limit. It then took up to 2.9 s more to be ready.
Twenty are limited by their keeper's link: nineteen plain downloads of 799 MB at once took 19.1 to 19.5 s. Meanwhile the age of that keeper's proof had a median of 160 ms and a maximum of 220, against 138 and 230 just afterwards.

### A revocation during an import

**The 1.37 s on `harsh` included the lab's own trip to the keeper.** The lab seeds from one region and revokes at all five keepers, so on separate machines its figure includes a round trip of up to 300 ms, and a second for the first connection.
On one machine it reaches each keeper directly, which is why we [could not repeat it](one-size-further.md#a-revocation-during-an-import-on-harsh) there. We imported 40M keys on `harsh` at bc416c6, in 296 s, and timed revocations from both places for all but the last 40 s of that.

| Asked at | From that keeper's machine: median, slowest | From us-east: median, slowest |
|---|---|---|
| us-east | 484 and 697 ms | 486 and 649 ms |
| us-west | 427 and 600 ms | 549 and 685 ms |
| eu-west | 484 and 777 ms | 636 and 952 ms |
| ap-south | 543 and 874 ms | 828 and 1,281 ms |
| ap-east | 533 and 693 ms | 835 and 1,186 ms |

So the bar of 1 s is met at the keeper, by all 3,000 revocations, and missed by an operator on the other side of the world. The lab's own slowest was 1.18 s. On `normal`, at 7cf4992, it was 652 ms, with the trip.
Quiet machines did not show the 1.5 s that starved cores once gave on `normal`.

## Not measured

We did not run with real routing across the network, with a ramp in place of the step, or with faults on 100 gates. On 48 gates we did not measure the tail.
