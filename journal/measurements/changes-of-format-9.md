# What each change since c367350c gained, and what it cost

**This is a record.** Each figure comes from the page that its row links to, which has the method and the options that lost. They were taken on different days and hosts, so they do not multiply to the whole.
[Performance](../../docs/performance.md) has the whole. A row says so where its parts were not timed apart.

## Speed

| Change | Its gain by itself | Its cost |
|---|---|---|
| [One path in flat passes](../decisions/flat-passes.md) | A decision is 1.45 times as fast, or up to 1.7 with eight limits. About half of that was not timed piece by piece. | A short cut in the stream's codec, which tests hold equal to the long way. |
| [Fewer threads in a gate](../decisions/gates-waking.md) | 11 to 17% of a gate with up to 200,000 calls a second | A governor that reaches around Go's scheduler. |
| [Dense memory on huge pages](../decisions/gates-waking.md#huge-pages) | About 7% of a gate | 0.13 of a core over ten gates while their heaps grow. |
| [Sessions appended every 50 ms](../decisions/log-beat.md), and no reflection on the log's path | A third of the cores of a cluster with few calls. Not timed apart. | A session is acknowledged about 50 ms later, and a change that revokes nothing 25. |
| [Keys and sessions in separate files](../decisions/churn.md) | 0.3 of a core over five keepers, and 70% of their writes | A large import writes a tenth more. |
| [Fewer looks at accounts](../superseded/cheaper-trading.md) | A third of the CPU of holders and the relay | A cold start refused more calls in three pairs of runs. |
| [Fewer still, and fetching them in two steps](../superseded/trading-again.md) | 40 to 50% of a holder in simulation; 9 to 23% of a charge | None that we measured. |
| [Envoy's calls answered together](../decisions/envoy-speed.md) | 0.71 of the CPU at 6 calls a read, and 0.46 at 200. Not timed apart from the flat passes. | A second way through `front/rpc`. |
| [A fast path in the gate's proxy](../decisions/fast-proxy.md) | 0.26 to 0.49 of the CPU | A `GET` can get 502 as the API reloads, since no call is sent twice. |
| [SPOE for HAProxy](../decisions/spoe.md) | Half of the CPU at 2,500 calls a second, and a third at 6,000 | A port, and a codec of our own. A few calls wait 3 s if the last gate dies. |
| [A busy stream is read every 1.5 ms](../decisions/longer-turns.md) | 1.4% of a gate at full size, which is within the noise | 0.45 ms on the median call, so it was undone. |
| [HTTP connections share their working space](five-ways-to-ask.md) | About 10% with 4,000 connections on one core | None that we measured. |

## Bursts

| Change | Its gain by itself | Its cost |
|---|---|---|
| [Learnt homes](../superseded/learnt-homes.md) | From the second burst, 99.3 to 100% of a merchant's calls in one region pass, where 49 to 90% did. | A first burst in another region gets 2% of the limit, where it got 10%. A home's death takes up to 93% of the open window. |
| [Declared homes](../superseded/declared-homes.md) | The first burst passes whole, where 16 to 20% did on an hour or a day. | A home's loss of power takes 88% of 1,000 a day, or 3% of 5M a month. |
| [A full bucket spends its next second early](../superseded/early-refill.md) | One gate passes 295 of a burst of 300, where it passed 195. | A newcomer that retries twice gets 205 of 300, where it got 223. |
| [`waitMs`](../decisions/held-calls.md) | 99.99% of first bursts of up to 90% of a limit | The wait, which is off by default. |
| [Holding a call at a window's edge](../decisions/held-calls.md#the-edge) | A job that starts on the minute gets 100%, where it got 56%. That needs its home too. | 0.025% of the calls of `plans` wait up to 50 ms, which is a quarter of what p99.9 allows. |

## Scale and overload

| Change | Its gain by itself | Its cost |
|---|---|---|
| [Shedding by time](../decisions/shedding.md) | Beside one tenant's flood no other call was late, where 15% were. A stream at twice its capacity keeps 77% of its rate. | Calls are refused that would have been answered late. |
| [The same over HTTP](../decisions/http-overload.md) | With 8,000 connections none is refused, where 37% were. | 6 to 14% fewer decisions with 6,000 connections or more, and a longer median. |
| [A window of sessions in the log](../decisions/session-window.md) | At starved keepers a revocation's p99 fell from 4.3 s to 1.8, and from 28.5 to 2.7. | Sessions get 503 under strain. |
| [A cold start's polls wait](twenty-gates.md#polls-that-wait) | 98.87% of the first 10 s are allowed on twenty gates, in one run, where 98.25% and 97.99% were. | Those tenants' weights move later. Tenants whose calls come in clumps lost nothing in simulation. |
| [Owners](../superseded/owners.md) and [the hop](../superseded/hop.md) | A tenth of the waits and records, with 20 gates in a region. No CPU on one machine. | About 10 µs for a call that hops. It bears starvation worse than a loan does. |
| [Fronts](../superseded/hop.md#faults) | Killing one forfeits no unit. | Each limited call hops. |
| [A keeper's memory limit follows its heap](../decisions/million-tenants.md) | A million tenants can be seeded. From 280,000, the collector had taken half of a keeper. | 3.5 GiB for a keeper and 5.2 for a gate, at that size. |
| [Snapshots resume](../decisions/million-tenants.md#resuming) | 8 MiB arrive over a link that breaks every 3. | A gate waits 3 s for the same keeper. |
| [Weights, and retiring a region](../decisions/regions.md) | A dead region no longer holds up bills or shares. | What its gates do not hand over is lost. |

## Callers

| Change | Unused | In use |
|---|---|---|
| [Limits for each subject](../superseded/subjects.md) | Not timed apart. | 3.2 µs a call with 1,000 subjects and 3.6 with ten million, against 3.0; 12.6 if it hops. A crash refuses subjects until the window ends. |
| [JWTs, and callers with no key](../decisions/jwts.md) | 153 ns a check, before and after | 1.6 to 2.4 times a key once seen; 66 to 108 µs for a new token. |
| [Patterns, costs and units](../decisions/own-costs.md) | 879 ns before, and 882 after | 21 ns for each pattern that does not match. |

## Right answers, and the house

| Change | Its gain | Its cost |
|---|---|---|
| [A closed account keeps its books](../superseded/closed-accounts.md) | A limit of 100 no longer allows 760, or 0. | A deleted limit's ID is free about 8 minutes later. |
| [A lowering counts what a lost gate may have spent](../superseded/lowerings-hold.md) | It holds through faults. | After a deep lowering in a fault, a tenant may get nothing more. |
| [A node's own stall is not its peer's silence](../decisions/stalls.md) | A freeze ends no link and begins no election. | A node that is always late notices a dead peer later. |
| [Tests in virtual time](../decisions/virtual-time.md) | The keepers' tests take 52 s, where they took 141, and a stall cannot fail them. | A process for each test. |
| [Only formats 8 and 9 run](../decisions/migration.md) | About 120 branches are gone, and C26 with them. | Formats 6 and 7 need one stop, which closes open short windows. |
| [Two checkers](../decisions/two-checkers.md) | One fewer to keep, and the tests run the recorder. | Its checks of removed mechanisms went with it. |
| [Quota's packages](../superseded/quota-layout.md), and [named states with checks](../superseded/fates.md) | The compiler keeps tuning from reaching a balance, and simulations check invariants at every step. | 1,268 more lines. |

## The last fixes

Only Caddy's was timed by itself, so the costs are those of behaviour.

| Fix | Its gain | Its cost |
|---|---|---|
| [A bucket holds its old rate until all gates have heard](../bugs/raised-rate.md) | 0 of 9,000 histories overspend just after an edit, where 37 of 600 did. | A higher rate takes up to 4 s, where it took 2. |
| [A deleted bucket gains nothing by a staged rate](../superseded/closed-accounts.md) | It no longer allows 4,798 where 4,022 were promised. | The refill of the seconds in which it is staged. |
| [A late edit's date earns a bucket nothing](../superseded/late-edits.md) | A gate no longer allows 18,050 where the bucket had gained 600. | A snapshot must say how late edits have been. |
| [In format 8, nothing is drawn from a staged limit](../audits/last-changes.md#the-rules) | The debt of a gate that has stopped is no longer lost. | That limit's reserve waits until the edit is in force. |
| [An enforced long shadow needs every gate's count](../superseded/enforced-shadows.md) | A limit of 1,000 holds, though a region that counted 700 is cut off. | If a gate was killed in that window, a whole plan can be refused until it is reopened. |
| [Only a shadow that was in force can lack counts](../superseded/enforced-shadows.md#what-shows-it) | Eight histories no longer hold a window back for nothing. | None known. |
| [A call outwaits a hand-over of subjects](../superseded/subjects.md#a-call-outwaits-the-hand-over) | 1 of 16 restarts on starved cores cost a refusal, where 4 did. | Such a call can wait 500 ms twice, where it waited 100. |
| [A stopping gate tries longer to hand them over](../superseded/subjects.md#a-call-outwaits-the-hand-over) | Not measured. It aims at that one restart, which refused subjects for a day. | It can try for 21 s, where it was 6. |
| [Reopening a tenant opens its limits with `per`](../audits/last-changes.md#the-rules) | After a restore they no longer stay closed. | None known. |
| [A gate greets a front only once it is ready](../audits/subjects-and-the-hop.md) | A front is no longer ready 2 to 3 s before its calls can be charged. | It is ready that much later. |
| [Raft never passes through two voters, or gives a removed keeper a vote](../decisions/regions.md#two-logs-that-stopped) | The log no longer stops in about one seed in 2,000 of `fewer-voters`. | A change of voters waits while a removal is undecided. |
| [Gates withhold received units at a lowering, as in 0.1.0](../superseded/lowerings-hold.md#short-windows) | With 80 calls left, tenants got 77 to 80, where they got 172 to 206. | For about 5 s, calls can get `share_empty` though units are left. |
| [A long edit holds while the log's time stands still](../bugs/long-edits-amid-faults.md#overspends) | A limit of 600 no longer allows 667. | If the log stops just after a lowering, each region holds back the others' old shares. |
| [An enforced shadow takes no units from before it, and a new broker keeps a dead gate's count](../bugs/long-edits-amid-faults.md#overspends) | Three histories no longer overspend, the worst with 944 of 600. | A gate gets nothing from a broker that has not heard of the enforcement. |
| [A gate that loses its broker drops an edited window's units](../bugs/long-edits-amid-faults.md#overspends) | It no longer allows 10 to 50 calls over 20,000. | It refuses that window's calls after 1 s with no answer. |
| [A silent region's whole share counts against an enforced shadow](../audits/shadows-and-starts.md#faults-just-after-an-edit) | 2 of 8,000 crowded histories overspend, where 3 did. The rest is an open bug. | Other regions lend less while it is silent. |
| [Four causes of long windows that lent nothing](../bugs/long-edits-amid-faults.md#windows-that-lent-nothing) | One of them had ended a limit of 1,000 at 771. | None known. |
| [A returning gate's calls count once](../bugs/counted-twice-on-return.md) | 500 calls no longer count as 520, as they did in 2 of 40 pauses. | That window's next request for units waits for one or two commands. |
| [A new gate holds calls once it can borrow](../bugs/ready-before-dealt.md) | No `quota_unavailable` in 35 restarts, where 38 had 182. | It uncovered the next two. |
| [A region is not dry until each neighbour is heard](../bugs/ready-before-dealt.md#what-it-had-hidden) | 0 of 300 bursts after a restart lose a call, where 152 did. | Beside a hung gate, a few calls wait longer. |
| [An old holder reports the units that it fetched](../bugs/ready-before-dealt.md#what-it-had-hidden) | 0 of 1,000 bursts lose a call, where 7 did. | None known. |
| [A gate finishes a snapshot that is nearly loaded](../decisions/gate-failover.md#a-snapshot-that-is-nearly-loaded) | Not measured on a cluster. To start again had taken 20 s. | If that feed then slows, the gate moves later. |
| A stop's 3 s for calls in flight leave out [the gate's own stalls](../decisions/stalls.md) | A freeze no longer closes connections whose calls could be answered. | The stop is longer by that freeze. |
| [Caddy checks each gate at a fixed rate](../bugs/caddy-health-checks.md) | Before eleven gates, an idle Caddy takes 13% of a core, where it took 38%. | A second port, and 2.8% of a core before two gates, where it took 1.6%. |

[The first fixes](format-9-first-fixes.md) were timed together at full size.
