# The journal

These pages say why each part of Tollgate is as it is. Each opens with its decision and whether that still stands. It then gives the problem, the options with their numbers, and the wrong guesses.
A few pages only record measurements or audits, and say so.

Below its opening, a page is left as it was written, so its figures and its names for things may be old. [The docs](../docs/README.md) say what is true now, and [the glossary](../docs/glossary.md) has the words.
Where a page mentions a first plan or a prototype, it means work that was done before the code was written, and it says what that held.

Start with [the proof](proof.md), [the restart rule](restart.md) and [quota](quota-second-design.md).

| The log | |
|---|---|
| [engine](engine.md) | Which Raft, proposals that take effect once, and elections by turn |
| [proof](proof.md) | Proving that a region is current, with no leader |
| [restart](restart.md) | A keeper that may have forgotten |
| [log-time](log-time.md) | When every clock is wrong |
| [links](links.md) | Noticing a silent cut, and coming back from it |
| [upgrades](upgrades.md) | A format in the log, and bringing older builds across |

| Keepers | |
|---|---|
| [keeper-state](keeper-state.md) | 40M keys on disk |
| [feed](feed.md) | Feeding gates, and knowing that they have it |
| [import](import.md) | Large writes that delay no revocation |
| [queue](queue.md) | One fair queue for writes, a bound on revocations of unknown ids, and what keepers check of gates |
| [booking](booking.md) | No edit may stall its readers, and what a tenant's token can add |
| [joining](joining.md) | Snapshots that arrive in time, and in fewer bytes |
| [keepers-time](keepers-time.md) | The first design of quota: the ledger as pages, and what else a keeper spends its time on |
| [keepers-waking](keepers-waking.md) | Fewer wake-ups, and one thread until a keeper is busy |
| [operator](operator.md) | A command and a console that say no more than is known |
| [audit-trail](audit-trail.md) | An audit trail that holds every change, and imports that finish |
| [why-and-undo](why-and-undo.md) | Ids that describe a refusal, and the past of the policy |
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
| [flat-policy](flat-policy.md) | Tenants and rules outside the heap, and half the time for a decision |
| [gate-failover](gate-failover.md) | Changing keeper without going stale |
| [opentelemetry](opentelemetry.md) | Spans that an unsampled call does not pay for |
| [hostile-peers](hostile-peers.md) | A forged message may spoil quota, and may not stop a gate |
| [gate-copy](gate-copy.md) | A copy of the policy on a gate's disk, and one snapshot for many gates |
| [one-size-further](one-size-further.md) | A gate's memory as it starts and through edits, and how nodes grow with the data |
| [packet-loss](packet-loss.md) | Why lost packets made gates stale, and what stopped it |
| [batch-stream](batch-stream.md) | The stream's format, and what it does past capacity |
| [sessions](sessions.md) | Making sessions in batches, with no goroutine for each |
| [stream-speed](stream-speed.md) | The way to 2M decisions a second, and what keeps the tail long |
| [tail](tail.md) | Four causes of stalls, and a gRPC server of our own |
| [full-port](full-port.md) | What Envoy and streams get when the gRPC port has no room |
| [http-server](http-server.md) | Plain HTTP from event loops |
| [pacing](pacing.md) | Fewer wake-ups, a Unix socket, overload, and our own servers against the stock ones |
| [where-the-cpu-went](where-the-cpu-went.md) | Why `steady` lost its gain, an exact pause for the stream, fewer loans, and huge pages that stall |
| [fixed-costs](fixed-costs.md) | Why plain HTTP and Envoy miss their bars on CPU |
| [proxies](proxies.md) | Getting an answer through nginx and Caddy |
| [proxy-failover](proxy-failover.md) | Losing no call when one of a proxy's gates fails |
| [haproxy](haproxy.md) | A script that picks the gate, and a section that keeps the connections |

| Shipping | |
|---|---|
| [shared-certificates](shared-certificates.md) | Telling apart gates that an autoscaler starts |
| [packaging](packaging.md) | A release without Docker, and a chart tested without Kubernetes |
| [generated-clients](generated-clients.md) | The OpenAPI document, and a client for Node that asks over HTTP |

| Quota | |
|---|---|
| [quota-second-design](quota-second-design.md) | Gates derive their own openings, and units travel as messages |
| [long-windows](long-windows.md) | Windows of an hour or more belong to regions, and a broker lends them to gates |
| [long-windows-attacked](long-windows-attacked.md) | One adversary tries both to overspend a long window and to strand it. What it found, and what is left |
| [quota-tuning](quota-tuning.md) | When to ask for units, and when to move the weights |
| [loans](loans.md) | A gate borrows units of a second straight from a neighbour, and a busy holder does less |
| [over-the-limit](over-the-limit.md) | Why tenants over their limit got under 95% of it, and how a transfer is valued now |
| [quota-joining](quota-joining.md) | What a gate has when it starts, and what it leaves when it stops |
| [quota-minutes](quota-minutes.md) | Windows of under an hour: asking before `limit_reached`, an absent region's part, an edited cost, and an edit after a restart |
| [quota-safety](quota-safety.md) | The rules that keep the bound, and what overspends without each |
| [escrow](escrow.md) | The first design: what we took from the papers, and what we added |
| [plans](plans.md) | Editing 120,000 tenants' limits with one small message, and `apply` at that size |
| [token-buckets](token-buckets.md) | A hard bound on any span, from windows of a second |
| [dividing-a-limit](dividing-a-limit.md) | The first design: floors, standing shares and the reserve |
| [heirs](heirs.md) | The first design: shares that outlive their keeper |
| [small-limits](small-limits.md) | The first design: how a few units reach a gate |
| [affinity](affinity.md) | Routing a tenant to one gate, and having its units wait there |

| The lab | |
|---|---|
| [lab-network](lab-network.md) | Five regions on one machine |
| [lab-data](lab-data.md) | Full-size data from a seed |
| [load-generator](load-generator.md) | Open-loop load that costs little |
| [lab-shapes](lab-shapes.md) | Traffic as merchants send it, and a measure that does not blame the gates for its own faults |
| [verifier](verifier.md) | Judging every answer, and showing that the judge can fail |
| [spendable](spendable.md) | Measuring what a merchant can still spend, and what that was before long windows were rebuilt |
| [simulation](simulation.md) | Aiming faults in virtual time |
| [busy-tests](busy-tests.md) | Tests that pass on any machine, and why one failed only on a fast one |

| What was found | |
|---|---|
| [bugs](bugs.md) | Each real bug, and how it was found |
| [faults](faults.md) | Real processes, harmed under load |
| [separate-machines](separate-machines.md) | Power, disks, packets and clocks on machines of their own |
| [audit-1](audit-1.md) | Every promise, checked from the documents alone while nodes fail |
| [scale](scale.md) | Full size on separate machines: 2M a second over HTTP, 100 gates, half an hour |
| [ten-million](ten-million.md) | 10M a second on 100 gates, and the collapse that the first attempt found |
| [ten-million-again](ten-million-again.md) | The same runs after loans and usage: a worse cold start, and a restarted gate that could not borrow. Then 48 gates, and shorter waits |
| [audit-1-attacks](audit-1-attacks.md) | Attempts to get a wrong allow, or to write without the role |
| [audit-2](audit-2.md) | The same check, after quota moved to the gates and gates got disks |
| [audit-3](audit-3.md) | The same check for plans, buckets, months, usage, why, undo and upgrades; and a review of the tests that changed |
| [audit-4](audit-4.md) | The same check through an upgrade to format 7, and a bill that was short after a power cut |
| [attacks-3](attacks-3.md) | Tenants, lesser roles and a stolen gate key, against usage, brokers and the other new parts |
| [attacks-4](attacks-4.md) | Strangers' TLS handshakes, and floods that end in no message |
| [first-reader](first-reader.md) | Deploying from the docs alone, and what misled the reader |
| [baseline](baseline.md) | The figures that later versions are measured against |
| [benchmarks](benchmarks.md) | The full-size runs since then, commit by commit |
