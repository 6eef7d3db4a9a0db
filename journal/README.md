# The journal

These pages say why each part of Tollgate is as it is. Each opens with its decision and whether that still stands. It then gives the problem, the options with their numbers, and the wrong guesses.
A few pages only record measurements or audits, and say so.

Below its opening, a page is left as it was written, so its figures and its names for things may be old. [The docs](../docs/README.md) say what is true now, and [the glossary](../docs/glossary.md) has the words.
Where a page mentions a first plan or a prototype, it means work that was done before the code was written, and it says what that held.

Start with [the proof](decisions/proof.md), [the restart rule](decisions/restart.md) and [quota](decisions/quota-second-design.md).

| The log | |
|---|---|
| [engine](decisions/engine.md) | Which Raft, proposals that take effect once, and elections by turn |
| [proof](decisions/proof.md) | Proving that a region is current, with no leader |
| [restart](decisions/restart.md) | A keeper that may have forgotten |
| [log-time](decisions/log-time.md) | When every clock is wrong |
| [links](decisions/links.md) | Noticing a silent cut, and coming back from it |
| [upgrades](decisions/upgrades.md) | A format in the log, and bringing older builds across |

| Keepers | |
|---|---|
| [keeper-state](decisions/keeper-state.md) | 40M keys on disk |
| [feed](decisions/feed.md) | Feeding gates, and knowing that they have it |
| [import](decisions/import.md) | Large writes that delay no revocation |
| [queue](decisions/queue.md) | One fair queue for writes, a bound on revocations of unknown ids, and what keepers check of gates |
| [booking](decisions/booking.md) | No edit may stall its readers, and what a tenant's token can add |
| [joining](decisions/joining.md) | Snapshots that arrive in time, and in fewer bytes |
| [keepers-time](superseded/keepers-time.md) | The first design of quota: the ledger as pages, and what else a keeper spends its time on |
| [keepers-waking](decisions/keepers-waking.md) | Fewer wake-ups, and one thread until a keeper is busy |
| [operator](decisions/operator.md) | A command and a console that say no more than is known |
| [audit-trail](decisions/audit-trail.md) | An audit trail that holds every change, and imports that finish |
| [why-and-undo](decisions/why-and-undo.md) | Ids that describe a refusal, and the past of the policy |
| [key-index](decisions/key-index.md) | Listing one tenant's keys among 40M |
| [usage](decisions/usage.md) | Counting every call once, beside the log |
| [tenant-tokens](decisions/tenant-tokens.md) | What a tenant's token can undo, and what it can learn |

| Gates | |
|---|---|
| [key-table](decisions/key-table.md) | Keys in flat memory, and updates that readers never wait for |
| [rule-compiler](decisions/rule-compiler.md) | Cedar without allocation |
| [rule-subset](decisions/rule-subset.md) | The part of Cedar whose cost can be bounded, with no library behind it |
| [weight](decisions/weight.md) | A tenant pays for what its rules compile to |
| [shadow-rules](decisions/shadow-rules.md) | Rules that are counted and not enforced |
| [flat-policy](decisions/flat-policy.md) | Tenants and rules outside the heap, and half the time for a decision |
| [gate-failover](decisions/gate-failover.md) | Changing keeper without going stale |
| [opentelemetry](decisions/opentelemetry.md) | Spans that an unsampled call does not pay for |
| [hostile-peers](decisions/hostile-peers.md) | A forged message may spoil quota, and may not stop a gate |
| [gate-copy](decisions/gate-copy.md) | A copy of the policy on a gate's disk, and one snapshot for many gates |
| [one-size-further](measurements/one-size-further.md) | A gate's memory as it starts and through edits, and how nodes grow with the data |
| [packet-loss](decisions/packet-loss.md) | Why lost packets made gates stale, and what stopped it |
| [batch-stream](decisions/batch-stream.md) | The stream's format, and what it does past capacity |
| [sessions](decisions/sessions.md) | Making sessions in batches, with no goroutine for each |
| [stream-speed](decisions/stream-speed.md) | The way to 2M decisions a second, and what keeps the tail long |
| [tail](decisions/tail.md) | Four causes of stalls, and a gRPC server of our own |
| [full-port](decisions/full-port.md) | What Envoy and streams get when the gRPC port has no room |
| [http-server](decisions/http-server.md) | Plain HTTP from event loops |
| [pacing](decisions/pacing.md) | Fewer wake-ups, a Unix socket, overload, and our own servers against the stock ones |
| [where-the-cpu-went](measurements/where-the-cpu-went.md) | Why `steady` lost its gain, an exact pause for the stream, fewer loans, and huge pages that stall |
| [fixed-costs](measurements/fixed-costs.md) | Why plain HTTP and Envoy miss their bars on CPU |
| [proxies](decisions/proxies.md) | Getting an answer through nginx and Caddy |
| [proxy-failover](decisions/proxy-failover.md) | Losing no call when one of a proxy's gates fails |
| [haproxy](decisions/haproxy.md) | A script that picks the gate, and a section that keeps the connections |

| Shipping | |
|---|---|
| [shared-certificates](decisions/shared-certificates.md) | Telling apart gates that an autoscaler starts |
| [packaging](decisions/packaging.md) | A release without Docker, and a chart tested without Kubernetes |
| [generated-clients](decisions/generated-clients.md) | The OpenAPI document, and a client for Node that asks over HTTP |

| Quota | |
|---|---|
| [quota-second-design](decisions/quota-second-design.md) | Gates derive their own openings, and units travel as messages |
| [long-windows](decisions/long-windows.md) | Windows of an hour or more belong to regions, and a broker lends them to gates |
| [long-windows-attacked](audits/long-windows-attacked.md) | One adversary tries both to overspend a long window and to strand it. What it found, and what is left |
| [quota-tuning](decisions/quota-tuning.md) | When to ask for units, and when to move the weights |
| [loans](decisions/loans.md) | A gate borrows units of a second straight from a neighbour, and a busy holder does less |
| [over-the-limit](decisions/over-the-limit.md) | Why tenants over their limit got under 95% of it, and how a transfer is valued now |
| [quota-joining](decisions/quota-joining.md) | What a gate has when it starts, and what it leaves when it stops |
| [quota-minutes](decisions/quota-minutes.md) | Windows of under an hour: asking before `limit_reached`, an absent region's part, an edited cost, and an edit after a restart |
| [quota-safety](decisions/quota-safety.md) | The rules that keep the bound, and what overspends without each |
| [escrow](superseded/escrow.md) | The first design: what we took from the papers, and what we added |
| [plans](decisions/plans.md) | Editing 120,000 tenants' limits with one small message, and `apply` at that size |
| [token-buckets](decisions/token-buckets.md) | A hard bound on any span, from windows of a second |
| [dividing-a-limit](superseded/dividing-a-limit.md) | The first design: floors, standing shares and the reserve |
| [heirs](superseded/heirs.md) | The first design: shares that outlive their keeper |
| [small-limits](superseded/small-limits.md) | The first design: how a few units reach a gate |
| [affinity](decisions/affinity.md) | Routing a tenant to one gate, and having its units wait there |

| The lab | |
|---|---|
| [lab-network](decisions/lab-network.md) | Five regions on one machine |
| [lab-data](decisions/lab-data.md) | Full-size data from a seed |
| [load-generator](decisions/load-generator.md) | Open-loop load that costs little |
| [lab-shapes](decisions/lab-shapes.md) | Traffic as merchants send it, and a measure that does not blame the gates for its own faults |
| [verifier](decisions/verifier.md) | Judging every answer, and showing that the judge can fail |
| [spendable](measurements/spendable.md) | Measuring what a merchant can still spend, and what that was before long windows were rebuilt |
| [simulation](decisions/simulation.md) | Aiming faults in virtual time |
| [busy-tests](decisions/busy-tests.md) | Tests that pass on any machine, and why one failed only on a fast one |

| What was found | |
|---|---|
| [bugs](bugs/early.md) | Each real bug, and how it was found |
| [faults](measurements/faults.md) | Real processes, harmed under load |
| [separate-machines](measurements/separate-machines.md) | Power, disks, packets and clocks on machines of their own |
| [audit-1](audits/audit-1.md) | Every promise, checked from the documents alone while nodes fail |
| [scale](measurements/scale.md) | Full size on separate machines: 2M a second over HTTP, 100 gates, half an hour |
| [ten-million](measurements/ten-million.md) | 10M a second on 100 gates, and the collapse that the first attempt found |
| [ten-million-again](measurements/ten-million-again.md) | The same runs after loans and usage: a worse cold start, and a restarted gate that could not borrow. Then 48 gates, and shorter waits |
| [audit-1-attacks](audits/audit-1-attacks.md) | Attempts to get a wrong allow, or to write without the role |
| [audit-2](audits/audit-2.md) | The same check, after quota moved to the gates and gates got disks |
| [audit-3](audits/audit-3.md) | The same check for plans, buckets, months, usage, why, undo and upgrades; and a review of the tests that changed |
| [audit-4](audits/audit-4.md) | The same check through an upgrade to format 7, and a bill that was short after a power cut |
| [promises](audits/promises.md) | The frozen list of what was promised at bea300c |
| [audit-5](audits/audit-5.md) | The same check against that list, through the fixes that made format 8 |
| [audit-6](audits/audit-6.md) | That check again, aimed at the promises that the fifth left out |
| [audit-7](audits/audit-7.md) | That check again, with faults that overlap |
| [audit-8](audits/audit-8.md) | That check again, with edits at every moment of a fault |
| [audit-9](audits/audit-9.md) | That check again, with cuts, stalls and upgrades on the last changes |
| [audit-10](audits/audit-10.md) | That check again, with real losses of power and the oldest formats |
| [last-runs](measurements/last-runs.md) | The long checks on the last commits, and those that did not run |
| [attacks-3](audits/attacks-3.md) | Tenants, lesser roles and a stolen gate key, against usage, brokers and the other new parts |
| [attacks-4](audits/attacks-4.md) | Strangers' TLS handshakes, and floods that end in no message |
| [first-reader](audits/first-reader.md) | Deploying from the docs alone, and what misled the reader |
| [baseline](measurements/baseline.md) | The figures that later versions are measured against |
| [benchmarks](measurements/benchmarks.md) | The full-size runs since then, commit by commit |

## Bugs by id

Readers of bea300c reproduced about a hundred bugs. Each page says how one showed, what caused it, how it was fixed, which test shows it and what the fix cost.
[The README](../README.md#known-issues) lists those that are open, and [cost-of-the-fixes](measurements/cost-of-the-fixes.md) measures them together.

- [C1, C2, C4, C6, C12, C15 and C19: findings of the audits that belong to other bugs](bugs/c1-c2-c4-c6-c12-c15-c19-from-the-audits.md)
- [C10: a tenant's token was told a keeper's name](bugs/c10-keepers-name.md)
- [C11: a bucket said `limit_reached` while it had units](bugs/c11-bucket-called-empty.md)
- [C13: a slow bucket lost the units of gates that stopped during a cut](bugs/c13-bucket-stop-in-a-cut.md)
- [C14: a vouch closes the open windows even if nothing was lost](bugs/c14-vouch-closes-windows.md)
- [C16: a lowered window ends short after a clean stop during a cut](bugs/c16-listed-after-its-farewell.md)
- [C17: a gate that takes a snapshot loses the draws that it had not heard of](bugs/c17-draw-missed-by-a-snapshot.md)
- [C18 and C23: edited windows end short during deploys](bugs/c18-c23-taken-for-dead.md)
- [C20: `limit_reached` went by a limit of a later version](bugs/c20-limit-of-a-later-version.md)
- [C21, C24: a key in use stayed "not seen" after its keeper crashed or restarted](bugs/c21-last-use-lost.md)
- [C25: a bill that was asked for as its period ended lacked its last seconds](bugs/c25-bill-at-the-hour.md)
- [C26: a lowering did not hold in a window that was open when an upgrade was finished](bugs/c26-lowered-after-a-finish.md)
- [C27: before format 8, a lost disk could leave the hours with calls that the day lacked](bugs/c27-hours-and-days-disagree.md)
- [C28: a limit that was added just after a gate had stopped lacked that gate's part](bugs/c28-added-after-a-stop.md)
- [C29: `limit_reached` went by a cost that only the broker had heard of](bugs/c29-cost-of-a-later-version.md)
- [C3: Caddy sent checks to the API](bugs/c3-caddy-sends-checks-to-the-api.md)
- [C30: a limit that is put back in a later window lacked the parts of gates that stopped meanwhile](bugs/c30-put-back-after-a-deploy.md)
- [C31: a bucket that is added while gates are stopping is not full](bugs/c31-new-bucket.md)
- [C32: a lowering does not hold while a region's gates are stopped](bugs/c32-lowered-while-stopped.md)
- [C5: `key revoke` said nothing for 30 s at an older keeper](bugs/c5-revoke-at-an-older-keeper.md)
- [C7 and C9: `limit_reached` was said, and then taken back](bugs/c7-limit-reached-taken-back.md)
- [C8: a bucket passed its bound after a lowering that a gate never saw](bugs/c8-undone-lowering.md)
- [Six more ways in which entries cost more than was thought](bugs/costly-entries-second-reading.md)
- [A rotation sent the last 20 ms of decisions to the new file](bugs/decision-log-rotation.md)
- [Suspicions about a gate that came from reading its code](bugs/decisions-found-by-reading.md)
- [What came of each suspicion that came from reading](bugs/found-by-reading.md)
- [G1: gates kept a past that the keepers had lost](bugs/g1-lost-past.md)
- [G2 and P7: a gate showed a version that later proofs did not cover](bugs/g2-p7-unconfirmed-versions.md)
- [G3 and P6: a session's answer named a version that its gate did not have](bugs/g3-p6-session-answers.md)
- [G6: steps of the wall clock made a lease endless](bugs/g6-endless-lease.md)
- [G7, K4 and G8: forbids that never match, and which forbid is named](bugs/g7-k4-g8-rules.md)
- [G9: a made-up session got `version_lost`](bugs/g9-first-version-lost.md)
- [`gate-faults.yaml` counted the lab's own probes](bugs/gate-faults-counts-probes.md)
- [After the restore of an old backup, a short outage held the log's time](bugs/held-after-a-restore.md)
- [K1 and K5: a stranger's connections kept nodes and operators out](bugs/k1-k5-strangers-connections.md)
- [K10: gates that were short of processor time made their keepers shorter of it](bugs/k10-cold-start.md)
- [K12 and K13 are open](bugs/k12-k13-open.md)
- [K14: a tenant can spoil a key that is yet to be put](bugs/k14-claimed-id.md)
- [K15 and others: what a caller could still get through to the API](bugs/k15-what-reaches-the-api.md)
- [K16: a tenant's large revocation waited behind other edits](bugs/k16-tenants-revocation-waits.md)
- [K17: what a region's last gate lost as it stopped](bugs/k17-deposits.md)
- [K18: a keeper that applied an edit long before the others gave useless proofs](bugs/k18-keeper-ahead.md)
- [K3 and Q10: a slow bucket lost units that nobody had spent](bugs/k3-q10-surplus.md)
- [K6: a gate was ready, and had neither units nor a lender](bugs/k6-lender.md)
- [K7: nothing bounded all tenants' rules together](bugs/k7-all-rules.md)
- [K8: bulk edits on slow nodes made gates stale](bugs/k8-slow-nodes.md)
- [K9: a gate reports only for itself, and one command repairs a thief's windows](bugs/k9-reports.md)
- [K9: a gate's certificate could not be revoked, and a gate could report in another's name](bugs/k9-stolen-gate-key.md)
- [A keeper that was removed, and added at a new address, was not dialled there](bugs/keeper-added-again.md)
- [Keepers founded an empty cluster after a restore was killed](bugs/killed-restore.md)
- [L1, Q9, G4, G5, O2 and O7: one valid entry stopped every region](bugs/l1-costly-entries.md)
- [L11: a change took over 10 s to be saved after two bad leaders](bugs/l11-w17-two-seeds.md)
- [L12: after a cut, a keeper's changes trickled into the log one at a time](bugs/l12-hedged-trickle.md)
- [L13: on a narrow uplink, a keeper's copies crowd out its changes](bugs/l13-narrow-uplink.md)
- [L14: retries piled up before a starved log, and kept it down after they had stopped](bugs/l14-retries-pile-up.md)
- [L2: a keeper that was paused for over a minute exited when it woke](bugs/l2-long-pause.md)
- [L3: a saved revocation was lost along with a demoted keeper's disk](bugs/l3-demoted-voter.md)
- [L4: `member add` did not move a keeper that the configs list](bugs/l4-moved-keeper.md)
- [L5: after a long outage, a change's id was forgotten in half an hour](bugs/l5-forgotten-ids.md)
- [L6: a keeper with an old disk ignored a cluster whose other keepers were all new](bugs/l6-old-disk.md)
- [L8, L9, L10, R1, R2: a leader, a relay or a disk that is slow and not dead](bugs/l9-slow-leader.md)
- [Limits of tests that had been loosened after a failure](bugs/loosened-limits.md)
- [O1, O3 and O4: a gate stayed with a keeper that did not serve it](bugs/o1-o3-o4-keeper-does-not-serve.md)
- [O5: a list of mostly real keys was refused](bugs/o5-grown-list.md)
- [P2: a client with no token sees an older version at another gate](bugs/p2-roaming-client.md)
- [Four planted bugs were missed](bugs/planted-bugs-missed.md)
- [Q1: a lowered window ended far above its new limit](bugs/q1-lowering.md)
- [Q11: a shadow limit refused, and an enforced one allowed, at the version before an edit](bugs/q11-shadow.md)
- [Q12: a call's wait for the holder had no deadline](bugs/q12-wait.md)
- [Q13: a returning region was `stale` for 3 s](bugs/q13-returning-region.md)
- [Q14 and Q6: an edit emptied a bucket](bugs/q14-q6-bucket-edits.md)
- [Q15: a full bucket said that nothing remained for a day](bugs/q15-bucket-header.md)
- [Q16: rows of `spendable` that windows of 30 minutes miss](bugs/q16-killed-gates.md)
- [Q17: `limit_reached` is taken back if a gate that was found dead comes back with units](bugs/q17-back-from-the-dead.md)
- [Q18: a call at the edge of a window is charged to both windows](bugs/q18-charged-twice.md)
- [Q19: a gate that had been sent units was taken for dry](bugs/q19-taken-for-dry.md)
- [Q2: units that were on their way during a cut were lost](bugs/q2-lost-frames.md)
- [Q20: a lowering is forgotten if the log's time lags by over four minutes](bugs/q20-lagging-lowering.md)
- [Q3 and P8: `limit_reached` was said while units still existed](bugs/q3-p8-missing-gates.md)
- [Q4 and K2: what a stopped region had spent was counted twice](bugs/q4-k2-counted-twice.md)
- [Q5 and P4: a raise missed the parts of gates that had gone](bugs/q5-p4-raises.md)
- [Q7 and Q8: a clean stop lost units to a gate that was still loading](bugs/q7-q8-loading-gates.md)
- [R3: the windows that the log passed through can be granted again](bugs/r3-put-back.md)
- [R5: a keeper from before a restore was shown as current](bugs/r5-left-behind.md)
- [R6: a gate whose disk hung never started](bugs/r6-hung-disk.md)
- [R7: a failed read during an undo split the policy](bugs/r7-failed-reads.md)
- [R8: two restores of one backup used the same versions](bugs/r8-two-restores.md)
- [R9: a slow bucket is empty after a restore](bugs/r9-bucket-after-a-restore.md)
- [S1, S2 and S5: tunnels, and other spellings of a host](bugs/s1-s2-s5-tunnels-and-hosts.md)
- [S20, S21 and S28: other signs in a header's name, and two faults of the TypeScript client](bugs/s20-header-signs.md)
- [S22 to S26: more commands that did not do what they said](bugs/s22-commands.md)
- [S29: two fixes let the thief of a gate's key do more](bugs/s29-thief-holds-up-bills.md)
- [S3 and S4: a stranger stopped a gate through its reverse proxy, and one key filled its memory](bugs/s3-s4-reverse-proxy.md)
- [S6: a revoked admin token kept what it had open](bugs/s6-revoked-admin-token.md)
- [S7: a stranger's long URIs made the Go middleware refuse honest calls](bugs/s7-long-uris.md)
- [S8, P3 and S10: the TypeScript client hid a lost version, and misspelt tenants](bugs/s8-p3-s10-typescript-client.md)
- [T1: an undo left a key with another key's permits](bugs/t1-undo-of-an-inheritance.md)
- [T10: a raise after a lowering overspent a window of under an hour](bugs/t10-raise-after-a-lowering.md)
- [T11: while the log stood still, a running bill was short and said that it was whole](bugs/t11-running-bill-in-a-stall.md)
- [T12: a gate that stopped while a plan's limit was staged lost its part, or took the window over its limit](bugs/t12-staged-limit.md)
- [T13: Caddy gave up on a session after 3 s](bugs/t13-caddy-gives-up-on-a-session.md)
- [T14: the clients did not take a session past a gate that lacked it](bugs/t14-session-at-a-cut-gate.md)
- [T15: `audit --since TIME` left out recent edits](bugs/t15-audit-since.md)
- [T16: a limit that is added after a migration allows nothing until its window ends](bugs/t16-added-after-a-migration.md)
- [T17: a spent window that was called from several regions kept saying `share_empty`](bugs/t17-hopes-taken-for-units.md)
- [T18: HAProxy gave a broken pipe in place of a refusal](bugs/t18-haproxy-breaks-the-pipe.md)
- [T19: three small wrong answers](bugs/t19-three-small-answers.md)
- [T2: one `limit reopen --from-zero` granted the limit several times](bugs/t2-reopened-twice.md)
- [T20: a second key passed Envoy, and the TypeScript client altered facts](bugs/t20-envoy-key-and-typescript-facts.md)
- [T21: `limit reopen --all` never got past its first 8,000 limits on a slow network](bugs/t21-slow-reopening.md)
- [T22: `tollgate quota` showed a small bucket's burst too high](bugs/t22-small-bucket-shown.md)
- [T23: the repeat of a saved undo got 404 once the undone record was gone](bugs/t23-repeat-of-an-undo.md)
- [T24: the gate's proxy and Caddy dropped a part of an upload if the answer began early](bugs/t24-hole-in-an-upload.md)
- [T25: a few units are lost when a large plan's limit is removed and put back at once](bugs/t25-draw-that-crosses-staging.md)
- [T3: nginx, Caddy and the gate's proxy gave the API one allowed call many times](bugs/t3-one-call-many-times.md)
- [T4: nginx answered 502 for a gate's 503 while another gate was down](bugs/t4-nginx-hides-a-503.md)
- [T5: nginx gave up after three silent gates, though a fourth was healthy](bugs/t5-three-silent-gates.md)
- [T6: a TypeScript import that lost its keeper said that nothing had changed](bugs/t6-typescript-streams.md)
- [T7: the clients took a stall of their own process for a gate's silence](bugs/t7-application-stalls.md)
- [T8: a keeper that was cut off called the repeat of a saved edit too large](bugs/t8-repeat-called-too-large.md)
- [T9: three commands always failed while the first keeper in the list was cut off](bugs/t9-first-keeper-cut-off.md)
- [Two tests of weighing: one that could not fail, and one that failed by chance](bugs/tests-of-weighing.md)
- [Tests that failed by chance, and an import that hung](bugs/tests-that-fail-by-chance.md)
- [A thirteenth region takes the place of one that is gone](bugs/thirteenth-region.md)
- [A cluster that was founded with two releases began in two formats](bugs/two-formats-at-founding.md)
- [U1, P1: replacing disks one at a time erased the history of usage](bugs/u1-history.md)
- [U11, U12, U23: damaged files of usage were believed, or found late](bugs/u11-damaged-files.md)
- [U13: names and numbers changed as they were read from YAML](bugs/u13-yaml.md)
- [U14 and O6: revoking a list of keys](bugs/u14-o6-revoke-list.md)
- [U15 and U24f: two imports under one id](bugs/u15-imports-under-one-id.md)
- [U16 and U24e: commands that read and then write](bugs/u16-read-then-write.md)
- [U17: a later page of a list could be stale](bugs/u17-later-pages.md)
- [U18 and U19: undo](bugs/u18-u19-undo.md)
- [U2, U9, U10, U25, P5: bills that were short, and succeeded](bugs/u2-short-bills.md)
- [U20: a restore brought rotated and expired keys back](bugs/u20-restore.md)
- [U21 and U33: a month's row shrank as its days expired, and then went too soon](bugs/u21-u33-month.md)
- [U22: a paused gate billed its last calls in the wrong period](bugs/u22-paused-gate.md)
- [U24, L7 and S9: small wrong outcomes of commands](bugs/u24-l7-s9-small-outcomes.md)
- [U26, U27, U28: what was left of usage](bugs/u26-usage-left-open.md)
- [U29, U30, U31: bills that did not wait for a gate, and were short](bugs/u29-u30-u31-starts.md)
- [U3, U5, U6, U8, P9, K11: counts that were lost or doubled between gates and keepers](bugs/u3-usage-in-the-log.md)
- [U32: a transparent proxy that stops is taken for its gate's death](bugs/u32-transparent-proxy.md)
- [U34: a healthy gate refused the sessions that it had sent to a lost keeper](bugs/u34-session-at-a-lost-keeper.md)
- [U35: after most keepers' disks have stalled, bills can wait for counts that were never lost](bugs/u35-owed-in-a-stall.md)
- [U36: a healthy gate refuses the end of a session that it had sent to a lost keeper](bugs/u36-end-at-a-lost-keeper.md)
- [U37: a gate that drops counts and then stops can leave a bill short](bugs/u37-dropped-counts.md)
- [U4, U7: a keeper acknowledged reports that were only in its memory](bugs/u4-unsaved-reports.md)
- [An operator's edit of many large tenants' rules was not charged for their merges](bugs/uncharged-merges.md)
- [Usage: faults that were found by reading](bugs/usage-found-by-reading.md)
- [Bills were short of a silent gate's last calls, and succeeded](bugs/usage-silent-gate.md)
- [The verifier did not judge which 429 is right](bugs/verifier-which-429.md)
- [W1, W8 and W11: the log remembers how much is in doubt](bugs/w1-w8-w11-doubt.md)
- [W12: `RateLimit` leaves out what was forfeited](bugs/w12-remaining.md)
- [W13: a long limit's later windows are dealt by its present cost](bugs/w13-grain.md)
- [W14: a lowering after the usual region's power loss left nothing](bugs/w14-lowering-after-a-loss.md)
- [W15: a shadow limit missed the calls of a gate that the log never listed](bugs/w15-unlisted-shadow.md)
- [W16: what the fix of W6 cost after a boot, and with no leader](bugs/w16-wait-after-a-boot.md)
- [W17: a broker waited ten minutes for a witness that had no marks](bugs/w17-witness-without-marks.md)
- [W18 and C22: a pause or a cut of one gate cost units of a long window](bugs/w18-paused-gate.md)
- [W19: a raise lost the part of a region that was down](bugs/w19-raise-while-down.md)
- [W2: a broker that was only paused closes the gate that died](bugs/w2-witness.md)
- [W3: a dead gate's seat counts against the limit that it was held under](bugs/w3-seat.md)
- [W4, W9 and W10: the debts of a lowering are paid at once](bugs/w4-w9-w10-debts.md)
- [W5, W6: a voter's horizon after a restart](bugs/w5-w6-horizon.md)
- [W7 and R4: a reopening is a grant, and keeps what was known to be spent](bugs/w7-r4-reopen.md)
- [X1, X2 and X3: commands that acted on something else, and exited with 0](bugs/x1-x2-x3-arguments.md)
- [X4: a second key, which no gate had checked, reached the API](bugs/x4-second-key.md)
- [X5: more forbids that never match](bugs/x5-forbids-of-addresses.md)
- [X6: a client could tell the API another host or path prefix](bugs/x6-forwarded-prefix.md)
- [Y1 and Y2: damage can still falsify a key's last use](bugs/y1-y2-last-uses.md)
