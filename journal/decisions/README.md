# Decisions

Each page opens with its decision and whether that still stands.

| The log | |
|---|---|
| [engine](engine.md) | Which Raft, proposals that take effect once, and elections by turn |
| [proof](proof.md) | Proving that a region is current, with no leader |
| [restart](restart.md) | A keeper that may have forgotten |
| [log-time](log-time.md) | When every clock is wrong |
| [links](links.md) | Noticing a silent cut, and coming back from it |
| [stalls](stalls.md) | Counting silence only while the listener runs |
| [upgrades](upgrades.md) | A format in the log, and bringing older builds across |
| [interims](interims.md) | A crash loses under a second of the bill |
| [carrying-quota](carrying-quota.md) | How a migration gives banks what windows, buckets and subjects had left |
| [format-11](format-11.md) | One stop from formats 8 to 10, and where format 10 keeps what was spent |
| [regions](regions.md) | Weighing a region, and retiring one that is up or dead |
| [migration](migration.md) | Nodes run only in the last two formats, and older data comes across in one stop |

| Keepers | |
|---|---|
| [keeper-state](keeper-state.md) | 40M keys on disk |
| [feed](feed.md) | Feeding gates, and knowing that they have it |
| [import](import.md) | Large writes that delay no revocation |
| [queue](queue.md) | One fair queue for writes, a bound on revocations of unknown ids, and what keepers check of gates |
| [booking](booking.md) | No edit may stall its readers, and what a tenant's token can add |
| [joining](joining.md) | Snapshots that arrive in time, and in fewer bytes |
| [keepers-waking](keepers-waking.md) | Fewer wake-ups, and one thread until a keeper is busy |
| [gates-waking](gates-waking.md) | A gate takes as few threads as its load needs, and moves its heap to huge pages |
| [stalls-of-a-gate](stalls-of-a-gate.md) | Short time slices, and no slow moves to huge pages under load; the slow calls by cause; a turn's length at the full rate |
| [longer-turns](longer-turns.md) | Reading a busy stream every 1.5 ms saved too little, and was undone |
| [fewer-rounds](fewer-rounds.md) | Each commit carries the next append, and what else an idle cluster was spared |
| [turns](turns.md) | A turn ends with a message and has one write; the curve of its length; HTTP on one core |
| [log-beat](log-beat.md) | Sessions every 50 ms, and revocations at once |
| [churn](churn.md) | Keeping sessions and changes from rewriting 40M keys |
| [operator](operator.md) | A command and a console that say no more than is known |
| [audit-trail](audit-trail.md) | An audit trail that holds every change, and imports that finish |
| [events](events.md) | One numbered stream in the log, notices from banks' reports, and webhooks with no queue of their own |
| [why-and-undo](why-and-undo.md) | Ids that describe a refusal, and the past of the policy |
| [long-lists](long-lists.md) | A long list waits for one proof |
| [key-index](key-index.md) | Listing one tenant's keys among 40M |
| [usage](usage.md) | Counting every call once, beside the log |
| [tenant-tokens](tenant-tokens.md) | What a tenant's token can undo, and what it can learn |

| Gates | |
|---|---|
| [key-table](key-table.md) | Keys in flat memory, and updates that readers never wait for |
| [rule-compiler](rule-compiler.md) | Cedar without allocation |
| [rule-subset](rule-subset.md) | The part of Cedar whose cost can be bounded, with no library behind it |
| [weight](weight.md) | A tenant pays for what its rules compile to |
| [shadow-rules](shadow-rules.md) | Rules that are counted and not enforced |
| [jwts](jwts.md) | JWTs are verified once, aside, and tested against the policy at every call |
| [jwts-after-a-restart](jwts-after-a-restart.md) | Verified JWTs outlast a restart, and good ones earn more cores |
| [flat-policy](flat-policy.md) | Tenants and rules outside the heap, and half the time for a decision |
| [patterns](patterns.md) | Any number of patterns in one pass, long paths, and rules past their budget |
| [cheaper-calls](cheaper-calls.md) | A fifth off each call, from the profile of live gates, and why it is not two thirds |
| [call-path](call-path.md) | What a call costs outside quota, and why that is not less |
| [flat-passes](flat-passes.md) | One path from a read's bytes to the answers' bytes, and why there is no second |
| [a-calls-way](a-calls-way.md) | One loop of decide, charge and wait, and a line for held calls |
| [gate-failover](gate-failover.md) | Changing keeper without going stale |
| [opentelemetry](opentelemetry.md) | Spans that an unsampled call does not pay for |
| [hostile-peers](hostile-peers.md) | A forged message may spoil quota, and may not stop a gate |
| [million-tenants](million-tenants.md) | What idle tenants cost, and snapshots that resume |
| [gate-copy](gate-copy.md) | A copy of the policy on a gate's disk, and one snapshot for many gates |
| [passing-snapshots](passing-snapshots.md) | Gates that pass a snapshot on, and what a gate's start costs |
| [packet-loss](packet-loss.md) | Why lost packets made gates stale, and what stopped it |
| [batch-stream](batch-stream.md) | The stream's format, and what it does past capacity |
| [sessions](sessions.md) | Making sessions in batches, with no goroutine for each |
| [session-window](session-window.md) | Keeping sessions from holding up a revocation |
| [stream-speed](stream-speed.md) | The way to 2M decisions a second, and what keeps the tail long |
| [cores-of-their-own](cores-of-their-own.md) | How the lab divides a machine, a cheaper generator, and why the floor is still over 3 ms |
| [tail](tail.md) | Four causes of stalls, and a gRPC server of our own |
| [full-port](full-port.md) | What Envoy and streams get when the gRPC port has no room |
| [http-server](http-server.md) | Plain HTTP from event loops |
| [fast-proxy](fast-proxy.md) | The gate's proxy passes plain calls itself, and lends the rest to `net/http` |
| [http-overload](http-overload.md) | A shed HTTP connection waits for its refusal |
| [pacing](pacing.md) | Fewer wake-ups, a Unix socket, overload, and our own servers against the stock ones |
| [sharing-after-a-body](sharing-after-a-body.md) | A call may follow a body only to an API that offers HTTP/2 |
| [from-the-head](from-the-head.md) | Other proxies and the middlewares decide a call once, from its head, and guard nothing else |
| [settling-from-outside](settling-from-outside.md) | Whatever sees a call end settles it, and the caller has no say |
| [proxies](proxies.md) | Getting an answer through nginx and Caddy |
| [proxy-configs](proxy-configs.md) | One config for each proxy, for its old and its current version |
| [proxy-failover](proxy-failover.md) | Losing no call when one of a proxy's gates fails |
| [haproxy](haproxy.md) | A script that picks the gate, and a section that keeps the connections |
| [spoe](spoe.md) | HAProxy asks in its own protocol first, on our own codec |
| [envoy-speed](envoy-speed.md) | Envoy's whole calls are answered from the reader's buffer, together |
| [shedding](shedding.md) | Queues are bounded by time, and a tenant's flood may wait least |
| [shedding-by-laps](shedding-by-laps.md) | An overloaded queue decides what keeps its wait short, and refuses the rest |
| [a-proxy-presents-a-version](a-proxy-presents-a-version.md) | HAProxy presents the highest version that its gates have answered |
| [ratelimit](ratelimit.md) | Answering Envoy's rate limit service, and how that compares with the real one |
| [key-prefixes](key-prefixes.md) | Test and live keys that say which they are |

| Shipping | |
|---|---|
| [shared-certificates](shared-certificates.md) | Telling apart gates that an autoscaler starts |
| [off-by-default](off-by-default.md) | What each optional switch gains, why it is off, and when to turn it on |
| [packaging](packaging.md) | A release without Docker, and a chart tested without Kubernetes |
| [generated-clients](generated-clients.md) | The OpenAPI document, and a client for Node that asks over HTTP |

| Quota | |
|---|---|
| [banks](banks.md) | One bank in each region, and gates that hold only floats, and how that compares with the design that it replaced |
| [book](book.md) | What the log decides for banks: terms, deals, posts and reserves |
| [settlement](settlement.md) | Tickets that carry their holds, a bit for each at the bank, debts, and open calls |
| [gathering-settlements](gathering-settlements.md) | Settlements share a flush only while their callers keep sending |
| [banks-in-trouble](banks-in-trouble.md) | Hops that are given up, late seals, dead keepers and hand-overs |
| [allowances](allowances.md) | How the gates of a busy region pay for subjects with no hop |
| [global-subjects](global-subjects.md) | A subject's limit over all regions: shares by formula, which follow its calls |
| [rows-and-seats](rows-and-seats.md) | What an idle tenant costs, how gates join and stop, and what an heir keeps of a small bucket |
| [last-bugs-of-banks](last-bugs-of-banks.md) | Withheld credits, shortened holds, a lone bank that stalls, and why some bugs are left |
| [bank-simulation](bank-simulation.md) | The adversary that plays the real banks, and the bugs that it found |
| [bank-tuning](bank-tuning.md) | Regions trade by what a unit is worth, and how near 99.99% any escrow can come |
| [banks-under-load](banks-under-load.md) | Why banks collapsed at the full rate, and what each remedy gained |
| [banks-messages](banks-messages.md) | What hops cost and wait for, and why edges set the tail of `plans` |
| [garbage-of-hops](garbage-of-hops.md) | What swamped a cold start of `plans`, and what made a busy tenant of `real` hop |
| [large-regions](large-regions.md) | Why 38 gates swamped their bank, what it now leaves undone, and how it leaves a slow machine |
| [stolen-banks](stolen-banks.md) | What a stolen gate key can do through the banks' commands and mail, and the bounds on that |
| [unknown-plans](unknown-plans.md) | Refusing a rule that restricts a plan which does not exist |
| [credits](credits.md) | Named meters, a prepaid balance as one endless window, and a parent's limits |
| [operating-banks](operating-banks.md) | Seeing where units are, reports of spending, reopening, and retiring a region |
| [held-calls](held-calls.md) | Holding a call for its units, or for an edge to pass |
| [own-costs](own-costs.md) | Calls that name their own costs, and limits by pattern |
| [plans](plans.md) | Editing 120,000 tenants' limits with one small message, and `apply` at that size |

| The lab | |
|---|---|
| [lab-network](lab-network.md) | Five regions on one machine |
| [lab-data](lab-data.md) | Full-size data from a seed |
| [load-generator](load-generator.md) | Open-loop load that costs little |
| [lab-shapes](lab-shapes.md) | Traffic as merchants send it, and a measure that does not blame the gates for its own faults |
| [verifier](verifier.md) | Judging every answer, and showing that the judge can fail |
| [simulation](simulation.md) | Aiming faults in virtual time |
| [busy-tests](busy-tests.md) | Tests that pass on any machine, and why one failed only on a fast one |
| [virtual-time](virtual-time.md) | Tests that a stalled machine cannot fail |
| [scale-lab](scale-lab.md) | Measuring overload and scale |
| [two-checkers](two-checkers.md) | What the recorder took over from the audit, and how the tests run it |
| [manual](manual.md) | What the manual keeps, what it leaves to the journal, and its size |
| [random-histories](random-histories.md) | Playing random edits through a real cluster |
