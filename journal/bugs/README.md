# Bugs

Each page says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.
[The known issues](../../docs/known-issues.md) lists those that are open, and [one page](../measurements/cost-of-the-fixes.md) measures the fixes together.
Most pages on quota are about its second design, whose code is last at e73d2632. Those that were still open then say what has become of them.

- [C1, C2, C4, C6, C12, C15 and C19: findings of the audits that belong to other bugs](c1-c2-c4-c6-c12-c15-c19-from-the-audits.md)
- [C10: a tenant's token was told a keeper's name](c10-keepers-name.md)
- [C11: a bucket said `limit_reached` while it had units](c11-bucket-called-empty.md)
- [C13: a slow bucket lost the units of gates that stopped during a cut](c13-bucket-stop-in-a-cut.md)
- [C14: a vouch closes the open windows even if nothing was lost](c14-vouch-closes-windows.md)
- [C16: a lowered window ends short after a clean stop during a cut](c16-listed-after-its-farewell.md)
- [C17: a gate that takes a snapshot loses the draws that it had not heard of](c17-draw-missed-by-a-snapshot.md)
- [C18 and C23: edited windows end short during deploys](c18-c23-taken-for-dead.md)
- [C20: `limit_reached` went by a limit of a later version](c20-limit-of-a-later-version.md)
- [C21, C24: a key in use stayed "not seen" after its keeper crashed or restarted](c21-last-use-lost.md)
- [C25: a bill that was asked for as its period ended lacked its last seconds](c25-bill-at-the-hour.md)
- [C26: a lowering did not hold in a window that was open when an upgrade was finished](c26-lowered-after-a-finish.md)
- [C27: before format 8, a lost disk could leave the hours with calls that the day lacked](c27-hours-and-days-disagree.md)
- [C28: a limit that was added just after a gate had stopped lacked that gate's part](c28-added-after-a-stop.md)
- [C29: `limit_reached` went by a cost that only the broker had heard of](c29-cost-of-a-later-version.md)
- [C3: Caddy sent checks to the API](c3-caddy-sends-checks-to-the-api.md)
- [C30: a limit that is put back in a later window lacked the parts of gates that stopped meanwhile](c30-put-back-after-a-deploy.md)
- [C31: a bucket that is added while gates are stopping is not full](c31-new-bucket.md)
- [C32: a lowering does not hold while a region's gates are stopped](c32-lowered-while-stopped.md)
- [C5: `key revoke` said nothing for 30 s at an older keeper](c5-revoke-at-an-older-keeper.md)
- [C7 and C9: `limit_reached` was said, and then taken back](c7-limit-reached-taken-back.md)
- [C8: a bucket passed its bound after a lowering that a gate never saw](c8-undone-lowering.md)
- [Six more ways in which entries cost more than was thought](costly-entries-second-reading.md)
- [A rotation sent the last 20 ms of decisions to the new file](decision-log-rotation.md)
- [Suspicions about a gate that came from reading its code](decisions-found-by-reading.md)
- [What came of each suspicion that came from reading](found-by-reading.md)
- [G1: gates kept a past that the keepers had lost](g1-lost-past.md)
- [G2 and P7: a gate showed a version that later proofs did not cover](g2-p7-unconfirmed-versions.md)
- [G3 and P6: a session's answer named a version that its gate did not have](g3-p6-session-answers.md)
- [G6: steps of the wall clock made a lease endless](g6-endless-lease.md)
- [G7, K4 and G8: forbids that never match, and which forbid is named](g7-k4-g8-rules.md)
- [G9: a made-up session got `version_lost`](g9-first-version-lost.md)
- [`gate-faults.yaml` counted the lab's own probes](gate-faults-counts-probes.md)
- [After the restore of an old backup, a short outage held the log's time](held-after-a-restore.md)
- [K1 and K5: a stranger's connections kept nodes and operators out](k1-k5-strangers-connections.md)
- [K10: gates that were short of processor time made their keepers shorter of it](k10-cold-start.md)
- [K12 and K13 are open](k12-k13-open.md)
- [K14: a tenant can spoil a key that is yet to be put](k14-claimed-id.md)
- [K15 and others: what a caller could still get through to the API](k15-what-reaches-the-api.md)
- [K16: a tenant's large revocation waited behind other edits](k16-tenants-revocation-waits.md)
- [K17: what a region's last gate lost as it stopped](k17-deposits.md)
- [K18: a keeper that applied an edit long before the others gave useless proofs](k18-keeper-ahead.md)
- [K3 and Q10: a slow bucket lost units that nobody had spent](k3-q10-surplus.md)
- [K6: a gate was ready, and had neither units nor a lender](k6-lender.md)
- [K7: nothing bounded all tenants' rules together](k7-all-rules.md)
- [K8: bulk edits on slow nodes made gates stale](k8-slow-nodes.md)
- [K9: a gate reports only for itself, and one command repairs a thief's windows](k9-reports.md)
- [K9: a gate's certificate could not be revoked, and a gate could report in another's name](k9-stolen-gate-key.md)
- [A keeper that was removed, and added at a new address, was not dialled there](keeper-added-again.md)
- [Keepers founded an empty cluster after a restore was killed](killed-restore.md)
- [L1, Q9, G4, G5, O2 and O7: one valid entry stopped every region](l1-costly-entries.md)
- [L11: a change took over 10 s to be saved after two bad leaders](l11-w17-two-seeds.md)
- [L12: after a cut, a keeper's changes trickled into the log one at a time](l12-hedged-trickle.md)
- [L13: on a narrow uplink, a keeper's copies crowd out its changes](l13-narrow-uplink.md)
- [L14: retries piled up before a starved log, and kept it down after they had stopped](l14-retries-pile-up.md)
- [L2: a keeper that was paused for over a minute exited when it woke](l2-long-pause.md)
- [L3: a saved revocation was lost along with a demoted keeper's disk](l3-demoted-voter.md)
- [L4: `member add` did not move a keeper that the configs list](l4-moved-keeper.md)
- [L5: after a long outage, a change's id was forgotten in half an hour](l5-forgotten-ids.md)
- [L6: a keeper with an old disk ignored a cluster whose other keepers were all new](l6-old-disk.md)
- [L8, L9, L10, R1, R2: a leader, a relay or a disk that is slow and not dead](l9-slow-leader.md)
- [Limits of tests that had been loosened after a failure](loosened-limits.md)
- [O1, O3 and O4: a gate stayed with a keeper that did not serve it](o1-o3-o4-keeper-does-not-serve.md)
- [O5: a list of mostly real keys was refused](o5-grown-list.md)
- [P2: a client with no token sees an older version at another gate](p2-roaming-client.md)
- [Four planted bugs were missed](planted-bugs-missed.md)
- [Q1: a lowered window ended far above its new limit](q1-lowering.md)
- [Q11: a shadow limit refused, and an enforced one allowed, at the version before an edit](q11-shadow.md)
- [Q12: a call's wait for the holder had no deadline](q12-wait.md)
- [Q13: a returning region was `stale` for 3 s](q13-returning-region.md)
- [Q14 and Q6: an edit emptied a bucket](q14-q6-bucket-edits.md)
- [Q15: a full bucket said that nothing remained for a day](q15-bucket-header.md)
- [Q16: rows of `spendable` that windows of 30 minutes miss](q16-killed-gates.md)
- [Q17: `limit_reached` is taken back if a gate that was found dead comes back with units](q17-back-from-the-dead.md)
- [Q18: a call at the edge of a window is charged to both windows](q18-charged-twice.md)
- [Q19: a gate that had been sent units was taken for dry](q19-taken-for-dry.md)
- [Q2: units that were on their way during a cut were lost](q2-lost-frames.md)
- [Q20: a lowering is forgotten if the log's time lags by over four minutes](q20-lagging-lowering.md)
- [Q3 and P8: `limit_reached` was said while units still existed](q3-p8-missing-gates.md)
- [Q4 and K2: what a stopped region had spent was counted twice](q4-k2-counted-twice.md)
- [Q5 and P4: a raise missed the parts of gates that had gone](q5-p4-raises.md)
- [Q7 and Q8: a clean stop lost units to a gate that was still loading](q7-q8-loading-gates.md)
- [R3: the windows that the log passed through can be granted again](r3-put-back.md)
- [R5: a keeper from before a restore was shown as current](r5-left-behind.md)
- [R6: a gate whose disk hung never started](r6-hung-disk.md)
- [R7: a failed read during an undo split the policy](r7-failed-reads.md)
- [R8: two restores of one backup used the same versions](r8-two-restores.md)
- [R9: a slow bucket is empty after a restore](r9-bucket-after-a-restore.md)
- [S1, S2 and S5: tunnels, and other spellings of a host](s1-s2-s5-tunnels-and-hosts.md)
- [S20, S21 and S28: other signs in a header's name, and two faults of the TypeScript client](s20-header-signs.md)
- [S22 to S26: more commands that did not do what they said](s22-commands.md)
- [A thief's bank can make units for other regions](thief-makes-units.md)
- [An empty bucket said `share_empty`, however slowly it refilled](empty-bucket-says-retry.md)
- [S29: two fixes let the thief of a gate's key do more](s29-thief-holds-up-bills.md)
- [S3 and S4: a stranger stopped a gate through its reverse proxy, and one key filled its memory](s3-s4-reverse-proxy.md)
- [S6: a revoked admin token kept what it had open](s6-revoked-admin-token.md)
- [S7: a stranger's long URIs made the Go middleware refuse honest calls](s7-long-uris.md)
- [S8, P3 and S10: the TypeScript client hid a lost version, and misspelt tenants](s8-p3-s10-typescript-client.md)
- [T1: an undo left a key with another key's permits](t1-undo-of-an-inheritance.md)
- [T10: a raise after a lowering overspent a window of under an hour](t10-raise-after-a-lowering.md)
- [T11: while the log stood still, a running bill was short and said that it was whole](t11-running-bill-in-a-stall.md)
- [T12: a gate that stopped while a plan's limit was staged lost its part, or took the window over its limit](t12-staged-limit.md)
- [T13: Caddy gave up on a session after 3 s](t13-caddy-gives-up-on-a-session.md)
- [T14: the clients did not take a session past a gate that lacked it](t14-session-at-a-cut-gate.md)
- [T15: `audit --since TIME` left out recent edits](t15-audit-since.md)
- [T16: a limit that is added after a migration allows nothing until its window ends](t16-added-after-a-migration.md)
- [T17: a spent window that was called from several regions kept saying `share_empty`](t17-hopes-taken-for-units.md)
- [T18: HAProxy gave a broken pipe in place of a refusal](t18-haproxy-breaks-the-pipe.md)
- [T19: three small wrong answers](t19-three-small-answers.md)
- [T2: one `limit reopen --from-zero` granted the limit several times](t2-reopened-twice.md)
- [T20: a second key passed Envoy, and the TypeScript client altered facts](t20-envoy-key-and-typescript-facts.md)
- [T21: `limit reopen --all` never got past its first 8,000 limits on a slow network](t21-slow-reopening.md)
- [T22: `tollgate quota` showed a small bucket's burst too high](t22-small-bucket-shown.md)
- [T23: the repeat of a saved undo got 404 once the undone record was gone](t23-repeat-of-an-undo.md)
- [T24: the gate's proxy and Caddy dropped a part of an upload if the answer began early](t24-hole-in-an-upload.md)
- [T25: a few units are lost when a large plan's limit is removed and put back at once](t25-draw-that-crosses-staging.md)
- [T3: nginx, Caddy and the gate's proxy gave the API one allowed call many times](t3-one-call-many-times.md)
- [T4: nginx answered 502 for a gate's 503 while another gate was down](t4-nginx-hides-a-503.md)
- [T5: nginx gave up after three silent gates, though a fourth was healthy](t5-three-silent-gates.md)
- [T6: a TypeScript import that lost its keeper said that nothing had changed](t6-typescript-streams.md)
- [T7: the clients took a stall of their own process for a gate's silence](t7-application-stalls.md)
- [T8: a keeper that was cut off called the repeat of a saved edit too large](t8-repeat-called-too-large.md)
- [T9: three commands always failed while the first keeper in the list was cut off](t9-first-keeper-cut-off.md)
- [Two tests of weighing: one that could not fail, and one that failed by chance](tests-of-weighing.md)
- [Tests that failed by chance, and an import that hung](tests-that-fail-by-chance.md)
- [A thirteenth region takes the place of one that is gone](thirteenth-region.md)
- [A cluster that was founded with two releases began in two formats](two-formats-at-founding.md)
- [U1, P1: replacing disks one at a time erased the history of usage](u1-history.md)
- [U11, U12, U23: damaged files of usage were believed, or found late](u11-damaged-files.md)
- [U13: names and numbers changed as they were read from YAML](u13-yaml.md)
- [U14 and O6: revoking a list of keys](u14-o6-revoke-list.md)
- [U15 and U24f: two imports under one id](u15-imports-under-one-id.md)
- [U16 and U24e: commands that read and then write](u16-read-then-write.md)
- [U17: a later page of a list could be stale](u17-later-pages.md)
- [U18 and U19: undo](u18-u19-undo.md)
- [U2, U9, U10, U25, P5: bills that were short, and succeeded](u2-short-bills.md)
- [U20: a restore brought rotated and expired keys back](u20-restore.md)
- [U21 and U33: a month's row shrank as its days expired, and then went too soon](u21-u33-month.md)
- [U22: a paused gate billed its last calls in the wrong period](u22-paused-gate.md)
- [U24, L7 and S9: small wrong outcomes of commands](u24-l7-s9-small-outcomes.md)
- [U26, U27, U28: what was left of usage](u26-usage-left-open.md)
- [U29, U30, U31: bills that did not wait for a gate, and were short](u29-u30-u31-starts.md)
- [U3, U5, U6, U8, P9, K11: counts that were lost or doubled between gates and keepers](u3-usage-in-the-log.md)
- [U32: a transparent proxy that stops is taken for its gate's death](u32-transparent-proxy.md)
- [U34: a healthy gate refused the sessions that it had sent to a lost keeper](u34-session-at-a-lost-keeper.md)
- [U35: after most keepers' disks have stalled, bills can wait for counts that were never lost](u35-owed-in-a-stall.md)
- [U36: a healthy gate refuses the end of a session that it had sent to a lost keeper](u36-end-at-a-lost-keeper.md)
- [U37: a gate that drops counts and then stops can leave a bill short](u37-dropped-counts.md)
- [U4, U7: a keeper acknowledged reports that were only in its memory](u4-unsaved-reports.md)
- [An operator's edit of many large tenants' rules was not charged for their merges](uncharged-merges.md)
- [Usage: faults that were found by reading](usage-found-by-reading.md)
- [Bills were short of a silent gate's last calls, and succeeded](usage-silent-gate.md)
- [The verifier did not judge which 429 is right](verifier-which-429.md)
- [W1, W8 and W11: the log remembers how much is in doubt](w1-w8-w11-doubt.md)
- [W12: `RateLimit` leaves out what was forfeited](w12-remaining.md)
- [W13: a long limit's later windows are dealt by its present cost](w13-grain.md)
- [W14: a lowering after the usual region's power loss left nothing](w14-lowering-after-a-loss.md)
- [W15: a shadow limit missed the calls of a gate that the log never listed](w15-unlisted-shadow.md)
- [W16: what the fix of W6 cost after a boot, and with no leader](w16-wait-after-a-boot.md)
- [W17: a broker waited ten minutes for a witness that had no marks](w17-witness-without-marks.md)
- [W18 and C22: a pause or a cut of one gate cost units of a long window](w18-paused-gate.md)
- [W19: a raise lost the part of a region that was down](w19-raise-while-down.md)
- [W2: a broker that was only paused closes the gate that died](w2-witness.md)
- [W3: a dead gate's seat counts against the limit that it was held under](w3-seat.md)
- [W4, W9 and W10: the debts of a lowering are paid at once](w4-w9-w10-debts.md)
- [W5, W6: a voter's horizon after a restart](w5-w6-horizon.md)
- [W7 and R4: a reopening is a grant, and keeps what was known to be spent](w7-r4-reopen.md)
- [X1, X2 and X3: commands that acted on something else, and exited with 0](x1-x2-x3-arguments.md)
- [X4: a second key, which no gate had checked, reached the API](x4-second-key.md)
- [X5: more forbids that never match](x5-forbids-of-addresses.md)
- [X6: a client could tell the API another host or path prefix](x6-forwarded-prefix.md)
- [Y1 and Y2: damage can still falsify a key's last use](y1-y2-last-uses.md)
- [Bugs, and how each was found](early.md)
- [One `limit reopen --from-zero` granted the limit twice](reopen-granted-twice.md)
- [A later start answers for a gate only with proof that it has ended](bills-after-a-gate-ends.md)
- [Three ways in which a call reached the API unchecked](calls-that-passed-unchecked.md)
- [The chart refuses a value that would have no effect](chart-dropped-values.md)
- [An import takes only what is a key, and moves none in silence](import-guessable-keys.md)
- [A report with a ticket could be lost across a clean stop and an old disk](report-lost-at-a-stop.md)
- [One reader for text, and one guard for flags](text-and-flags.md)
- [A write-off of one hour gave up the counts of others](write-off-of-another-hour.md)
- [An heir dropped the places of a second region](heir-dropped-places.md)
- [A bucket passed its burst just after its rate was raised](raised-rate.md)
- [A shadow that was enforced and then raised passed its limit by one call](raised-shadow-passes-by-one.md)
- [A gate that stopped with no limits was dealt one later](stop-with-no-limits.md)
- [A migration trusted a keeper that missed the last run](migrating-a-stale-keeper.md)
- [Caddy's health checks grow with the square of the gates](caddy-health-checks.md)
- [A new gate was ready before it would hold a call](ready-before-dealt.md)
- [`limit_reached` came early after a gate stopped during a cut](reached-early-after-a-stop-in-a-cut.md)
- [A returning gate's latest calls counted twice](counted-twice-on-return.md)
- [Lowered and enforced long limits overspent, or lent nothing, amid faults](long-edits-amid-faults.md)
- [Three seeds of the simulation fail](three-seeds.md)
- [BI1: an added keeper blocks every bill until it starts](bi1-added-keeper-blocks-bills.md)
- [BI2: a passing read error lost a clean stop's counts](bi2-unreadable-taken-for-damaged.md)
- [BI3: a keeper's crash forgot a stopped gate's last uses](bi3-crash-forgets-uses.md)
- [BI4: a used key showed as not seen for a quarter of an hour](bi4-last-uses-late.md)
- [BI5: a period that had ended was short in a bill with no `--to`](bi5-ended-period-short.md)
- [BI6: a failed save of counts was never tried again](bi6-failed-save-not-retried.md)
- [BI7: a passing read error forfeited a region's share](bi7-unreadable-quota-files.md)
- [BI8: a slow link stops every bill](bi8-slow-link-stops-bills.md)
- [BI9: a gate that is killed as it starts blocks bills](bi9-killed-as-it-starts.md)
- [BI10: a gate threw away the proof of its clean stop](bi10-proof-thrown-away.md)
- [BI11: a read-only disk gave a short bill](bi11-read-only-disk.md)
- [BI12: an old copy of `usage` blocks bills after a restore](bi12-old-copy-blocks-bills.md)
- [BI13: one keeper's lost file was taken for the loss of every copy](bi13-one-keepers-lost-file.md)
- [BI14: a whole bill says that it may lack a retired gate's counts](bi14-doubt-outlasts-a-hand-over.md)
- [BI15: many restarts in one cut cost a write-off](bi15-many-restarts-in-a-cut.md)
- [BU1: large calls in several regions lock a short limit](bu1-large-calls-lock-a-limit.md)
- [BU2: a slow bucket refuses a burst at its home](bu2-slow-bucket-refuses-a-burst.md)
- [BU3: steady calls are refused away from a bucket's home](bu3-steady-calls-away-from-home.md)
- [BU4: a rolling restart takes half of a bucket that is in use](bu4-deploy-drains-a-bucket.md)
- [BU5: calls at half of its rate drain a full bucket](bu5-calls-drain-a-bucket.md)
- [BU6: a full bucket refuses one call again and again, away from its home](bu6-one-call-away-from-home.md)
- [BU7: a short shadow that was enforced at what it had counted allowed hundreds more](bu7-enforced-shadow.md)
- [BU8: a lower cost let a bucket pass its bound](bu8-cost-spends-the-margin.md)
- [BU9: a cleared home is still dealt most of a short limit](bu9-cleared-home-is-still-dealt.md)
- [BU10: after its cost falls, a bucket is dealt to one gate](bu10-old-grain-of-a-bucket.md)
- [BU11: a shadow that was enforced just after a cut allowed 800 more](bu11-enforced-after-a-cut.md)
- [BU12: a restart of its gates drops a learnt home](bu12-restart-drops-a-learnt-home.md)
- [BU13: a shadow bucket counts no call as over](bu13-shadow-bucket-is-never-over.md)
- [BU14: a burst beside an enforcement took a window of 1,000 to 1,240](bu14-units-on-the-way.md)
- [BU15: a small burst leaves other regions almost nothing](bu15-small-burst-makes-a-home.md)
- [A first burst is refused beyond its region's share](burst-over-a-share.md)
- [CA1: a shadow rule's samples showed other tenants' keys](ca1-a-waiting-call-read-others-bytes.md)
- [CA2: a provider's new key made gates `stale`](ca2-rotation-among-namesakes.md)
- [CA3: fetched keys made a snapshot that no gate would take](ca3-fetched-keys-in-a-snapshot.md)
- [CA4: a provider that hangs stalls another's keys](ca4-hung-provider-stalls-others.md)
- [CA5: a moved key names a key of its old tenant](ca5-moved-key-names-another.md)
- [CA6 and LE1: `replay` revoked JWTs under the wrong `iss`](ca6-le1-replay-loses-the-iss.md)
- [CA7: a trickle of forged JWTs shuts out new ones](ca7-forgeries-with-no-kid.md)
- [CA9: `Explain` tells whom a hidden rule names](ca9-explain-reads-a-hidden-rule.md)
- [CA10: one tenant's slow rules get another's calls refused](ca10-slow-rules-take-the-turns.md)
- [CA11: an admin's made-up `sha256` lifted an honest tenant's revocation](ca11-false-proof-lifts-a-revocation.md)
- [CA12: an undo does not bring an issuer's keys back](ca12-undo-loses-fetched-keys.md)
- [A call that costs nearly a whole burst is refused however often it is retried](call-of-nearly-a-whole-burst.md)
- [CL1 and CL16: a keeper's GOAWAY ended a Node server](cl1-goaway-ends-node.md)
- [CL2 and EV6: the Python recipe ignored sessions and version tokens](cl2-python-recipe.md)
- [CL3: a body of 35 bytes stopped an Express app for 8 s](cl3-length-freezes-node.md)
- [CL4, CL9 and CL10: Express serves calls that a forbid should stop](cl4-cl9-cl10-express.md)
- [CL5: one tenant's 503 sends all calls to another region](cl5-one-503-sends-all-abroad.md)
- [CL6: retries of `share_empty` outlast their time](cl6-retries-outlast-their-time.md)
- [CL7: closing the TypeScript client sent its calls again](cl7-close-repeats-calls.md)
- [CL8: a flood of dead keys refuses calls that have a version token](cl8-probe-shed-with-a-flood.md)
- [CL11: the clients of 0.1.0 mistake calls for anonymous ones](cl11-old-clients-and-anonymity.md)
- [CL12: the TypeScript client never ends a backup that its reader leaves](cl12-backup-that-is-left.md)
- [CL13: a burst of checks over TLS was charged twice](cl13-burst-over-tls.md)
- [CL14: the TypeScript admin client fails at once with a timeout of zero](cl14-timeout-of-zero.md)
- [CL15: the TypeScript admin client keeps using a silent connection](cl15-silent-connection.md)
- [CN1: the console revoked the key that had been in the box before](cn1-offer-outlives-its-key.md)
- [CN2: the console called a revocation enforced that matched nothing](cn2-green-tiles-for-nothing.md)
- [CN3: the console wipes the error of a failed suspension](cn3-error-of-a-suspension.md)
- [CN5: a tenant's page hides forfeited units](cn5-forfeited-units-hidden.md)
- [CN6: the console leaves out a limit's cost](cn6-cost-not-shown.md)
- [CN7: the console draws buckets and subjects' limits as plain windows](cn7-units-of-other-limits.md)
- [CN8: a tenant's page that is loaded in a cut never recovers](cn8-page-loaded-in-a-cut.md)
- [CN9: the console hides what one is about to revoke](cn9-narrow-boxes.md)
- [CO1: leaving a plan that has a home crashed every gate](co1-home-crash.md)
- [CO2: a saved edit that names a home is called rejected](co2-saved-edit-called-rejected.md)
- [CO3: a standby takes itself for a twin](co3-standby-taken-for-a-twin.md)
- [CO4: two retirements at once leave a vote stuck](co4-two-retirements-at-once.md)
- [CO5: a keeper that starts on a nearly full disk hangs](co5-start-on-a-full-disk.md)
- [CO6: four voters wait for a vouch, and do not say so](co6-four-voters-and-no-advice.md)
- [A crash refuses subjects that had spent almost nothing](crash-closes-subjects.md)
- [A region that loses power takes its share of a long window](dead-regions-share.md)
- [Diskless-stop: a gate with no data folder loses its counts if it stops in a cut](diskless-stop.md)
- [An enforced shadow allows nothing after any gate has died](enforced-after-a-death.md)
- [An enforced long shadow lends nothing, though no gate died with a count](enforced-lends-nothing.md)
- [EV1: revoking a key of 32 hex digits left it working, and put it in the audit trail](ev1-key-taken-for-an-id.md)
- [EV2: a gate dropped amounts, costs and attributes in silence](ev2-facts-dropped-in-silence.md)
- [EV3: scopes in `scp` are dropped](ev3-scopes-in-scp.md)
- [EV4: a provider's new key was dropped in silence](ev4-rotated-key-dropped.md)
- [EV5: a second issuer lifts a forbid on a subject](ev5-second-audience-lifts-a-forbid.md)
- [EV7: trying a stricter limit in shadow lifted the one in force](ev7-shadow-ends-enforcement.md)
- [EV8: `plan put --home` deleted all of a plan's limits](ev8-home-deletes-limits.md)
- [EV9: tokens that are not for bearers open the API](ev9-tokens-of-other-kinds.md)
- [EV11: a subject's revocation trusts the provider's clock](ev11-revocation-trusts-iat.md)
- [EV12: one stale cache brought a withdrawn signing key back, again and again](ev12-stale-cache-of-keys.md)
- [EV13: a withdrawn signing key still signed admins in](ev13-withdrawn-key-signs-admins-in.md)
- [EV14: callers behind NAT64 share one count](ev14-nat64-shares-one-count.md)
- [EV15: `key rotate` drops a key's expiry](ev15-rotation-drops-the-expiry.md)
- [EV16a: `HEAD` passes a forbid on `GET`](ev16a-head-passes-a-forbid.md)
- [EV16b: a key that was not checked reaches the API](ev16b-unchecked-key-reaches-the-api.md)
- [EV16c: behind a balancer, every caller is on the private network](ev16c-balancer-makes-callers-private.md)
- [EV16 d: `apply` overwrote an edit that was saved after it read](ev16d-apply-overwrites-an-edit.md)
- [EV16e: after the recipe for Kong, a tenant can make itself a partner](ev16e-kong-recipe-reserves-no-scope.md)
- [EV17: the first call after a raise of a long limit is refused](ev17-first-call-after-a-raise.md)
- [EV18: a forbid in a router's syntax misses in silence](ev18-forbid-in-route-syntax.md)
- [EV19: one issuer's revocation refuses another's subject](ev19-revocation-crosses-issuers.md)
- [EV21: each false admin token made a keeper fetch its provider's keys](ev21-bad-tokens-fetch-keys.md)
- [EV22: a call that can never pass is told to retry in a second](ev22-retry-after-for-too-large-a-call.md)
- [EV23: an example in the manual breaks zsh](ev23-example-breaks-zsh.md)
- [EV24: a key for encryption verified tokens](ev24-key-for-encryption.md)
- [EV25: a private key in an issuer's set was saved, and shown to readers](ev25-private-key-saved.md)
- [EV26: a jti from a Windows file was revoked with its line end, and the token went on working](ev26-jti-with-a-line-end.md)
- [EV27: behind a balancer, Caddy tells the API another address](ev27-caddy-tells-another-address.md)
- [EV28: Caddy removes the operator's own facts](ev28-caddy-removes-own-facts.md)
- [EV29: a short JWT that was revoked as a key passed with its last letter changed](ev29-jwt-revoked-as-a-key.md)
- [A window that was spent ahead of time is dealt again after a restore](future-windows.md)
- [H3: a bucket that is put back smaller allows its old burst for a moment](h3-a-deleted-bucket-lends-its-burst.md)
- [Each stall of HAProxy gave held-back bodies more time](haproxy-bounds-run-on-a-lossy-clock.md)
- [A starved HAProxy gave gates a caller's wait twice](haproxy-times-a-wait-by-a-lossy-clock.md)
- [A new signing key is refused until a keeper has fetched it](hasty-rotation.md)
- [A call that gets 503 at a front stays charged](hop-503-stays-charged.md)
- [HP1: one call during a pause costs a subject its whole bucket](hp1-call-in-a-pause-empties-a-bucket.md)
- [HP2: a raise of a subject's rate applied to a whole cut](hp2-raise-backdated-in-a-cut.md)
- [HP3: subjects' buckets gain nothing while every gate is stopped](hp3-no-refill-in-a-full-stop.md)
- [HP5: a subject's shadow lost counts across clean stops](hp5-shadow-in-doubt.md)
- [HP6: a gate that is back late shuts its tenants' subjects out](hp6-late-gate-loses-its-turn.md)
- [HP8: a raise during a restart was ignored](hp8-raise-ignored-after-a-restart.md)
- [HP9: a burst from Envoy gets 503 in a healthy region](hp9-hops-run-out-of-places.md)
- [HP10: other tenants' full tables shut a quiet tenant's subjects out](hp10-full-tables-spoil-a-hand-over.md)
- [HP11: two quick restarts shut all of a region's subjects out](hp11-two-quick-restarts.md)
- [HP12: a raise of a subject's rate applied from a crash](hp12-raise-backdated-after-a-crash.md)
- [HP14: one tenant's hung counting gate delays another's calls](hp14-party-waits-for-a-hung-gate.md)
- [HP15: a stop just after a start shuts all of a region's subjects out](hp15-stop-just-after-a-start.md)
- [Hung disks block a revocation while gates go on allowing the key](hung-disks-block-revocations.md)
- [The last key: a provider cannot withdraw its last key](last-key-cannot-be-withdrawn.md)
- [Late debt: a lowered long limit ended at 1,100 of 1,000](late-debt.md)
- [LE2: `replay` left out forbids, lockdowns and reserved scopes](le2-replay-leaves-gaps.md)
- [LE3: a forbid on the plan is never enforced](le3-forbid-on-the-plan-never-holds.md)
- [LE4: after a restore, a reopening gives a subject its spent day again](le4-reopening-forgets-subjects.md)
- [LE5: a late try undoes a later command](le5-late-try.md)
- [LE6: gates followed a new, empty cluster](le6-gates-follow-an-empty-cluster.md)
- [LE7: a subject's revocation goes by a wrong clock](le7-revocation-by-a-wrong-clock.md)
- [LE8: a vote moves to a standby that is down](le8-vote-moves-to-a-dead-standby.md)
- [LE9: a restore that was cut short left an empty cluster](le9-restore-cut-short.md)
- [LE10: `replay` revokes a key whose revocation was voided](le10-replay-revokes-a-good-key.md)
- [LE11: empty keepers founded a second cluster](le11-second-cluster.md)
- [LE12: a cluster that is short of CPU stays down after a full stop](le12-starved-after-a-full-stop.md)
- [A dead region's loss counts in full against a lowered limit](lowered-after-a-death.md)
- [MO1: large calls in two regions lock a long limit](mo1-large-calls-lock-a-month.md)
- [MO2: a long shadow that had counted its whole limit allowed hundreds more once it was enforced](mo2-enforced-long-shadow.md)
- [MO3: a retired region is dealt its part of a raise](mo3-retired-region-is-dealt-a-raise.md)
- [MO4: a gate of a retired region never hands over from its disk](mo4-retired-gate-keeps-its-hand-over.md)
- [MO5: a new tenant of a raised plan is lent by the old limit](mo5-old-cap-of-a-raised-plan.md)
- [MO6: a tenant spent both a grant and the units that it stood for](mo6-grant-outlasts-its-doubt.md)
- [MO7: a call that a loss has put out of reach takes every unit](mo7-unpayable-call-takes-all.md)
- [MO8: a cleared home keeps its part of a long window](mo8-cleared-home-keeps-its-part.md)
- [MO9: a large call never passes if its client backs off](mo9-backing-off-never-passes.md)
- [MO10: a spent tenant is told to retry after one gate of a retired region returns](mo10-half-returned-region.md)
- [MO11: `RateLimit` counts a retired region's forfeited share as left](mo11-header-counts-a-retired-share.md)
- [MO12: a home that is declared just before a long window misses it](mo12-home-declared-at-an-edge.md)
- [MO13: a grant from zero is shown as growing with a raise](mo13-grant-grows-with-a-raise.md)
- [OC1: the gate's proxy ends a broken answer properly](oc1-cut-answer-on-the-stock-path.md)
- [OC2: the stock path always tells the API to close](oc2-stock-path-always-says-close.md)
- [Memory: one key could fill a gate through its proxy](one-key-fills-the-proxy.md)
- [OP1: a keeper that was added later took a stolen root token](op1-root-token-comes-back.md)
- [OP2: `replay` passed over what an old command had left out](op2-trail-of-an-old-command.md)
- [OP3: `replay` revoked nothing after going back to 0.1.0](op3-replay-after-going-back.md)
- [OP4: going back to 0.1.0 blocks the day's bill](op4-going-back-loses-bills.md)
- [OP5: `upgrade finish` forgets a silent gate of the old release](op5-finish-forgets-a-silent-gate.md)
- [OP6b: `undo` refuses an edit of a tenant whose home was retired](op6b-undo-and-a-retired-home.md)
- [OP6c: undoing a voiding gives the key to the tenant that lied](op6c-undo-of-a-voiding.md)
- [OP7: after a vouch, subjects stay shut out though their limit was reopened](op7-old-list-closes-subjects.md)
- [OP8: after a migration, a new long limit with `per` allows nothing](op8-subjects-after-a-migration.md)
- [Open streams: an open stream outlives its key's revocation](open-streams-outlive-a-revocation.md)
- [PX1: HAProxy invites the repeat of a call that the API dropped](px1-haproxy-hides-a-dropped-call.md)
- [PX2: a client's trailers pass Caddy and Traefik](px2-forged-trailers.md)
- [PX3: Caddy says 200 to a call that it dropped](px3-caddys-empty-200.md)
- [PX4: an upload that the API has accepted is cut](px4-accepted-upload-is-cut.md)
- [PX5: an answer that the API broke off looks whole](px5-cut-answer-looks-whole.md)
- [PX6: slow readers of an HTTP/2 API filled a gate, and stopped other tenants' answers](px6-slow-readers.md)
- [PX7: idle visitors cut a public download](px7-idle-visitors-cut-a-download.md)
- [PX8: a refused upload gets a reset, and not its refusal](px8-refused-upload-gets-a-reset.md)
- [PX9: Traefik fails a call with an empty chunked body](px9-traefik-empty-chunked-body.md)
- [PX10: one POST ran thousands of times at an HTTP/2 API](px10-repeated-in-http2.md)
- [PX11: HAProxy cuts an answer that follows a 1xx](px11-haproxy-cuts-after-a-1xx.md)
- [PX12: behind HAProxy, a cancelled gRPC stream looks whole](px12-cancelled-grpc-stream.md)
- [PX13: behind HAProxy, large gRPC calls fail or run twice](px13-large-grpc-calls.md)
- [PX14: one tenant got the API's answer to another's call](px14-anothers-answer.md)
- [PX15: a full HAProxy cannot reach its gates](px15-full-haproxy.md)
- [PX16: a body that is written after a revocation reaches the API](px16-body-after-a-revocation.md)
- [PX17: another header hides a credential from the gate](px17-credential-taken-for-none.md)
- [A call waits far longer than 5 ms for its quota](quota-waits.md)
- [RC1: an edit had a front's waiting calls charged twice](rc1-charged-twice-at-an-edit.md)
- [RC2: `why` names no change for a JWT that was revoked twice](rc2-why-after-a-second-revocation.md)
- [RC3: `RateLimit` goes up for a client that stays with one gate](rc3-header-after-a-hop.md)
- [RC4: a shadow limit did not count some calls that it allowed](rc4-shadows-dropped-counts.md)
- [RC5: a spent tenant is told to retry, though the dead gate was started again](rc5-namesake-stays-silent.md)
- [RC6: calls that a front denied had been charged](rc6-charged-and-denied.md)
- [`limit_reached` is said and taken back amid edits and clean stops](reached-early-amid-edits.md)
- [A short limit refuses retries for seconds after a deep lowering](refusals-after-an-edit.md)
- [A reopened window closes again when the next is reopened](reopened-window-closes.md)
- [Retired-bill: a bill that lacked a retired region's counts exited with 0](retired-bill-exits-0.md)
- [ST1: small edits filled every gate's memory](st1-edits-fill-memory.md)
- [ST2: one edit stalled every keeper](st2-repeated-plan.md)
- [ST3: a call that is charged to over 64 limits is refused](st3-over-64-limits.md)
- [ST4: a small import makes every gate load a snapshot](st4-import-forces-snapshots.md)
- [TA1: an edit emptied every subject's bucket, long after a crash](ta1-edit-empties-subjects.md)
- [TA2: a raise was backdated across `upgrade finish`](ta2-raise-backdated-at-a-finish.md)
- [TA3: `replay` missed forbids that a key had gained](ta3-replay-misses-gained-forbids.md)
- [TA4: `replay` of a format 9 trail could still miss an `iss`](ta4-replay-of-format-9.md)
- [TA5: gates gave their counts to a cluster that they refused](ta5-counts-sent-to-an-empty-cluster.md)
- [TA6: a subject's shadow bucket loses counts across clean stops](ta6-shadow-bucket-in-doubt.md)
- [TB2: one tenant kept `apply` from ever succeeding](tb2-tenant-blocks-apply.md)
- [TB3: a tenant's key shielded an id from revocation, and held up imports](tb3-decoy-key.md)
- [TB4: the true owner's session made a lying tenant's revocation final](tb4-session-stops-voiding.md)
- [TB5: one stale cache outvoted four keepers](tb5-stale-cache-outvotes.md)
- [TB6: the proxy cut quiet streams past about 5,100](tb6-quiet-streams-were-cut.md)
- [TB7: after `upgrade finish`, a condition missed the edits made before it](tb7-condition-across-upgrade.md)
- [TC1: a SCRIPT_NAME header reached a forbidden path](tc1-script-name.md)
- [TC2: a call with a stray byte behind it outlived its caller](tc2-stray-byte.md)
- [TC3: `key import --allow-moves` brought a rotated key back with no warning](tc3-allow-moves-revives-keys.md)
- [TC5: an import that lost an answer also lost its warning](tc5-lost-answer-loses-a-warning.md)
- [TC6: the TypeScript admin client turned a slip into a wider request](tc6-admin-slips.md)
- [TC7: the TypeScript client gave 400 to calls that a gate allows](tc7-typescript-refusals.md)
- [TC8: behind Traefik, a semicolon in a query began a new parameter](tc8-traefik-semicolon.md)
- [TC9: a preflight carried an unchecked credential to the API](tc9-preflight-credential.md)
- [TC10: with `key_header`, a second header made one tenant's flood shed others](tc10-a-second-header-hid-a-flood.md)
- [TD2: a burst that was lowered and put back forgave subjects' debts](td2-lower-burst-forgives-debts.md)
- [TD3: putting a limit again emptied subjects' buckets after a crash](td3-put-again-empties-subjects.md)
- [Tightenings in an upgrade: a limit that was lowered or enforced before `upgrade finish` could be passed](tightenings-in-an-upgrade.md)
- [TO1: `replay` stopped at the bound on unknown ids](to1-replay-and-unknown-ids.md)
- [TO2: `replay` took back what an import had given](to2-replay-after-an-import.md)
- [TO3: `limit reopen --all` leaves the next long window closed](to3-reopening-misses-the-next-window.md)
- [TO4: a large `apply` that moved `anonymous` stopped half way](to4-large-apply-moves-anonymous.md)
- [TO5: a healed gate is ready, and never gets units again](to5-gate-loses-its-regions-index.md)
- [TO6: a write-off just after a gate's loss succeeded and did nothing](to6-early-write-off.md)
- [TR1 and TC4: behind one HAProxy, a session that had just ended was allowed](tr1-haproxy-ended-session.md)
- [TR2: a restart during a cut makes `RateLimit` forget what was spent](tr2-header-after-a-restart-in-a-cut.md)
- [A change waits over 10 s through two lame leaders](two-lame-leaders.md)
- [The log writes off a seat that no fault explains](unexcused-write-off.md)
- [Unlisted gate: a shadow's count died with a gate that the log had never heard of](unlisted-gate.md)
- [A wait does not pass the whole burst of a shallow bucket](wait-passes-half.md)
- [Some whole answers are refused by the shipped configs](whole-answers-are-refused.md)
- [FE1: an enforced short window leaves out what an unlisted gate had counted](fe1-unlisted-gates-count.md)
- [FE2: a raise leaves out a debt that every gate has died with](fe2-debt-that-all-died-with.md)
- [FE3: one fast clock shut every window that was tightened later](fe3-fast-clock-shuts-later-edits.md)
- [A window that was just tightened allows nothing while a gate is silent](fenced-window-allows-nothing.md)
- [A flood with very many credentials gets other tenants `overloaded`](flood-of-many-credentials.md)
- [Forged JWTs from many addresses crowd out good new ones](forged-tokens-crowd-out-new-ones.md)
- [TD1: after an overspent shadow was enforced, any gate's death made a raise worthless](td1-fence-shuts-out-a-raise.md)
- [TD4: a limit that was put back allowed nothing, after a lowering and a gate's death](td4-put-back-stays-fenced.md)
- [TD5: a gate was ready while its fences still refused calls](td5-ready-but-fenced.md)
- [TD6: a clean stop shut a lowered window of 10 s in every region](td6-stop-shuts-a-lowered-window.md)
- [TD7: at a front, a burst on a long limit waited its whole `waitMs`](td7-held-guests-wait-to-the-end.md)
- [TE1: a decoy id shielded a stolen key](te1-decoy-id.md)
- [TE2: after an old crash, two quick edits keep subjects from a raised burst](te2-two-raises-after-a-crash.md)
- [TE3: gates gave keys' last uses to a cluster that they refused](te3-uses-sent-to-an-empty-cluster.md)
- [TE4: one keeper's stale cache took a new signing key away](te4-one-cache-takes-a-key-away.md)
- [TE5: before `upgrade finish`, keepers ignored a rotation that all of them saw](te5-hearsay-in-format-9.md)
- [TE6: a decoy key deflected `limit put --key`](te6-decoy-deflects-a-limit.md)
- [TE7: after a crash, a lowering and a deploy, a raise allows nothing](te7-deploy-forgets-answers.md)
- [TF1: a TypeScript import forgot its timeout's signal](tf1-timeout-signal-collected.md)
- [TF2: each TypeScript admin call that timed out leaked a socket](tf2-timeouts-leak-sockets.md)
- [TF3: an unbelieved attribute after 32 others passed a forbid](tf3-attribute-after-too-many.md)
- [CL9: a WebSocket opened with no key behind the Express middleware](cl9-websockets-pass-express.md)
- [A damaged part that was not a gate's last gave a short bill](damaged-middle-part.md)
- [A test gave a gate 30 s for a sweep that can take 32](download-test-waits-too-briefly.md)
- [A call behind a middleware outlived its key's revocation](open-calls-at-a-middleware.md)
- [Edits of a plan can bring back the fear of a crash](plan-edits-after-a-move.md)
- [Calls made while a gate is paused are refilled late](tab-refills-late.md)
- [A tenant gets round a rule on one of its keys](tenant-gets-round-a-keys-rule.md)
- [TH1: an operator's key shielded a tenant's from revocation](th1-operators-key-shields-an-id.md)
- [TH2: a rule for all tenants published a tenant's key](th2-global-rule-publishes-a-key.md)
- [TH3: a decoy id shielded a key that was yet to be imported](th3-decoy-id-before-an-import.md)
- [TH4: a repeated `key revoke --id` was called rejected](th4-repeated-revocation-is-rejected.md)
- [TH5: `key expire` and `key rotate` acted on the wrong key](th5-expiry-of-the-wrong-reading.md)
- [TH6: after a restart, a stale cache brought a withdrawn signing key back](th6-restart-forgets-a-sets-age.md)
- [TH7: a stream that failed before its first read ended the Node process](th7-early-failure-ends-node.md)
- [TH8: a TypeScript import that was not read leaked a socket](th8-unread-import-leaks-a-socket.md)
- [TH9: a TypeScript import saved batches that it had not acknowledged](th9-slip-hides-acknowledgements.md)
- [TJ1: a listener's own guard was skipped](tj1-second-guard-is-skipped.md)
- [TJ2: WebSockets that followed the old recipe were refused, or charged twice](tj2-old-recipe-meets-the-new-guard.md)
- [TJ4: hung gates kept a revoked key's WebSocket open for 13 s](tj4-hung-gates-prolong-open-calls.md)
- [TJ5: a revocation that was saved ended with an error](tj5-spent-token-fails-a-revocation.md)
- [TJ6: Socket.IO turned off the guard of a server's other WebSockets](tj6-socket-io-hides-the-app.md)
- [A crash forgave what a subject owed above a lowered burst](crash-forgives-a-lowered-burst.md)
- [A plan's earlier limit was held against a tenant that joined later](late-joiner-bears-a-plans-lowering.md)
- [LE5's rest: a late try undoes a change of members](le5-late-change-of-members.md)
- [`limit_reached` is said with nothing spent, after a smaller loss](reached-with-nothing-spent.md)
- [TG1 and TG2: behind HAProxy, a check waits more than once](tg1-tg2-haproxy-waits-again.md)
- [TI1: a shadow that was used before an upgrade was passed once it was enforced](ti1-shadow-from-before-an-upgrade.md)
- [TI2: `replay` said nothing of a signing key that a restore brought back](ti2-restore-revives-a-signing-key.md)
- [TI3: `replay` repeated half of an edit in silence](ti3-half-of-an-edit.md)
- [TI5: in an upgrade, a saved edit's repeat was refused as a lowering](ti5-repeat-taken-for-a-lowering.md)
- [TJ3: after a restore, subjects got their day again if their gate started late](tj3-reopened-before-a-gate-is-back.md)
- [TK1: a gate died with a front's late counts, and the month passed its limit](tk1-death-with-late-counts.md)
- [TK2: a change of plan ended a subject's wait for arrears](tk2-a-move-ends-the-wait-for-arrears.md)
- [A standby that was added again waited seconds to catch up](added-standby-waits.md)
- [Spellings: two were missed, and all were charged for](spellings-missed-and-overcharged.md)
- [TG3: after a lowering, `limit_reached` was said and then taken back](tg3-reached-during-a-lowering.md)
- [TG4: `limit_reached` with most of a window unspent, while one link was slow](tg4-reached-early-on-a-slow-link.md)
- [TI4: lowering only a bucket's rate takes most of its units](ti4-a-lower-rate-empties-a-bucket.md)
- [TJ7: after a crash, a shadow bucket's subject can owe two bursts](tj7-a-shadow-owes-two-bursts.md)
- [TK3: large calls in several regions lock a bucket](tk3-large-calls-lock-a-bucket.md)
- [TK4: on slow links, a shadow with `per` gives 503 while a gate pauses](tk4-shadow-refuses-on-slow-links.md)
- [TL1: one empty answer refuses all of an issuer's tokens](tl1-one-empty-set-refuses-every-token.md)
- [TL2: a revoked JWT works again at a later issuer](tl2-revoked-jwt-works-at-a-later-issuer.md)
- [TL3: an undo brings back a withdrawn signing key](tl3-undo-brings-a-withdrawn-key-back.md)
- [TL4: a working forbid blocks apply, undo and replay](tl4-saved-forbid-blocks-apply.md)
- [TL5: a download is cut by its session's expiry, or by nothing after its key's](tl5-expiry-and-downloads.md)
- [TL6: Caddy 2.6 holds a call after its client has gone](tl6-caddy-holds-abandoned-calls.md)
- [TL7: the proxies' configs refuse more than they must](tl7-configs-refuse-too-much.md)
- [TL8: finishing the upgrade locks out good tokens](tl8-finish-locks-out-good-tokens.md)
- [TL9: a WebSocket with costly rules outlives any forbid](tl9-costly-socket-outlives-a-forbid.md)
- [TM1: a second `key rotate` gave a key that ended with the grace period](tm1-rotation-inherits-a-grace-period.md)
- [TM2: a false claim chose which key a voided key stood for](tm2-claim-names-another-key.md)
- [TM3: a second `replay` ended sessions that were started after the first](tm3-second-replay-ends-new-sessions.md)
- [TM4: `replay` revived a key whose revocation was falsely voided](tm4-replay-drops-a-true-claim.md)
- [TM5: a false revocation cannot be voided during an upgrade](tm5-no-voiding-during-an-upgrade.md)
- [TM6: a used key is not seen if a keeper dies just as its gate stops](tm6-use-lost-as-a-gate-stops.md)
- [TN1: a restart ends the wait for other gates' counts after a restore](tn1-restart-ends-a-reopenings-wait.md)
- [TN2: a WebSocket passed a forbid on a parameter of its path](tn2-socket-lacks-its-params.md)
- [TN3: the old recipe charged a socket twice beside a `describe`](tn3-recipe-is-charged-twice.md)
- [TN4: a replayed revocation spared keys that the first had reached](tn4-replay-spares-by-the-backup.md)
- [TN5: a keeper's crash refuses most calls of a quiet tenant](tn5-small-seats-in-a-keepers-crash.md)
- [TN6: `replay` missed a withdrawn key whose name had not changed](tn6-withdrawn-key-keeps-its-name.md)
- [TN7: an ended session gets a whole download if it also expires](tn7-ended-session-gets-a-download.md)
- [A bill did not say that a gate had crashed](bill-is-silent-about-a-crash.md)
- [A token that is bound to a certificate passed without it](bound-tokens-pass-unchecked.md)
- [`_method` in a body passed a forbid](method-in-a-body.md)
- [Behind a proxy written in Go, a refused import waited out its timeout](refused-import-behind-a-proxy.md)
- [A call that is retried at another gate is billed twice](retried-call-counts-twice.md)
- [Another spelling escapes a limit on a path or a method](spelling-escapes-a-limit.md)
- [A stolen admin token can push its own early records out of the audit trail](thief-trims-its-own-trail.md)
- [TS1: after `replay` or `undo`, `key rotate` passed on a grace period](ts1-replayed-grace-is-passed-on.md)
- [TS2: revoked JWTs worked again when a trail of format 9 was replayed in format 10](ts2-replay-of-an-older-trail-spares.md)
- [TP1: `limit_reached` is taken back as a window of a few seconds is lowered](tp1-reached-taken-back-in-a-lowering.md)
- [TU1: a new gate ended the wait for other gates' counts after a restore](tu1-new-gate-ends-a-reopenings-wait.md)
- [TQ1: behind Caddy 2.6, half of a GET's answer looked whole](tq1-caddy-drops-a-gets-length.md)
- [TQ2: a WebSocket passes a forbid if a mounted guard describes its path](tq2-mounted-guard-sees-another-path.md)
- [TQ3: a second guard of a WebSocket was skipped](tq3-second-guard-is-skipped.md)
- [TQ4: a socket of express-ws is charged twice](tq4-express-ws-is-charged-twice.md)
- [TQ5: the Go middleware withholds a body that had arrived](tq5-arrived-body-is-withheld.md)
- [TQ6: idle sockets slow an Express app](tq6-idle-sockets-slow-express.md)
- [TQ7: behind HAProxy, `Expect` doubles the time for a body](tq7-expect-doubles-a-bodys-time.md)
- [TV1: a POST that only mentions a method is refused](tv1-mentioned-method-is-refused.md)
- [TV2: an encoded `_method` passes a forbid](tv2-encoded-method-passes.md)
- [TV3: the Go middleware leaves uploads on disk](tv3-uploads-stay-on-disk.md)
- [A bucket that is in use can lack several seconds' refill](bucket-lacks-seconds.md)
- [The first burst after a raise gets only its region's old share](burst-after-a-raise.md)
- [A gate whose machine was frozen decides on its old policy for up to 1.9 s](frozen-machine.md)
- [`Hijack` behind the Go middleware no longer gives a `*net.TCPConn`](hijack-gives-no-tcpconn.md)
- [A holder that hung held up `/metrics`](hung-holder-holds-metrics.md)
- [A TypeScript import saved batches that it did not acknowledge](import-input-throws.md)
- [A disk that was refilled from a laggard hid the loss of most disks](refill-from-a-laggard.md)
- [An allowed call gets 502 if the API reloads just as it arrives](reload-costs-a-call.md)
- [A keeper that was removed while it was cut off ran on alone](removed-in-a-cut.md)
- [One address could stop everybody's sessions for new JWTs](sessions-share-one-line.md)
- [Behind Traefik, the API's `RateLimit` replaced ours](traefik-drops-our-ratelimit.md)
- [TU2: with two standbys down, a restart of three voters left every gate `stale`](tu2-wait-for-standbys.md)
- [TW1: a limit charged calls that it did not match](tw1-limit-charges-other-paths.md)
- [TW2: a 429 had no `RateLimit`, and `why` blamed sessions](tw2-refusal-names-no-limit.md)
- [TX1: a gate that ran through a restore waited for nobody](tx1-running-gate-waits-for-nobody.md)
- [TX2: after a restore, subjects got 503 for five minutes with every gate back](tx2-wait-for-a-gate-that-handed-over.md)
- [TX3: a stop while a gate loaded its snapshot ended the wait](tx3-stop-while-loading-ends-the-wait.md)
- [TX4: a gate that was cut off for over a minute before a restore was not waited for](tx4-long-absent-gate-is-not-awaited.md)
- [TY1: behind Caddy 2.6, an API that compresses got 502](ty1-caddy-asks-for-gzip.md)
- [TY2: behind Caddy 2.6, a GET got the API's `RateLimit` twice, and not ours](ty2-caddy-loses-our-ratelimit.md)
- [A revoked key opened WebSockets past a wrapped Express middleware](ty3-wrapped-and-shown-guard.md)
- [A gate's pause killed an Express app that used `request.stream`](ty4-request-stream-kills-node.md)
- [An upgrade killed an Express 4 app that mounted an app with no routes](ty5-mounted-app-kills-node.md)
- [A wrapped middleware refused the WebSockets of other servers](ty6-wrapped-guard-refuses-other-servers.md)
- [TY7: after `replay` of an `undo`, `key rotate` passed on a grace period](ty7-replayed-undo-passes-a-grace-on.md)
- [TY8: `/users/1/.json` passed a forbid that tests the depth](ty8-depth-of-a-spelling.md)
- [TZ1: one tenant's forbids held up every other tenant](tz1-spellings-searched-for-each-test.md)
- [TZ4: a voter that had missed a loss was taken to have been vouched for](tz4-missed-loss-is-taken-for-a-vouch.md)
- [nginx and Envoy passed on a caller's own `Tollgate-*` headers](unknown-headers.md)
- [TW3: a second end of a session got 204](tw3-second-end-gets-204.md)
- [UB1: an upload with the boundary `*****` was refused](ub1-boundary-of-stars.md)
- [UB2: HAProxy closed a quiet WebSocket after 60 s](ub2-haproxy-closes-a-quiet-socket.md)
- [UB3: the Go middleware's reading ahead broke slow handlers](ub3-read-ahead-meets-the-handler.md)
- [UB4: express-rate-limit got an app's public WebSockets refused](ub4-library-taken-for-a-wrapper.md)
- [UB5: a no-break space hid a multipart `_method`](ub5-odd-space-hides-a-method.md)
- [CK1: a keeper that came back showed used keys as not seen](ck1-restart-forgets-waiting-uses.md)
- [Clocks that are wrong together delete sessions and usage early](clocks-wrong-together.md)
- [`member add` took a port that cannot be dialled](member-at-port-zero.md)
- [UA1: one spike leaves a shadow bucket owing a burst at every gate](ua1-shadow-bucket-owes-many-bursts.md)
- [UA2: a bucket that is added and edited while no gate runs begins empty, if the gates kept their folders](ua2-first-fill-with-a-folder.md)
- [UA3: an enforced shadow bucket forgets what it had counted](ua3-enforced-shadow-bucket-forgets.md)
- [UC1: a sign in a multipart boundary hid `_method`](uc1-sign-in-a-boundary.md)
- [UC2: HAProxy held an unanswered WebSocket handshake for an hour](uc2-haproxy-holds-a-handshake.md)
- [UC3: a shadow bucket's debt is forgiven while gates cannot reach each other](uc3-debt-forgiven-in-a-cut.md)
- [UC4: a shadow bucket that is enforced with a lower burst comes out nearly empty](uc4-enforced-with-a-lower-burst.md)
- [UD12: an enforced shadow forfeited its window, though no gate was killed](ud12-old-list-shuts-an-enforced-shadow.md)
- [UD4: a call with only a shadow limit waits for other regions](ud4-shadow-waits-for-the-log.md)
- [UD7: `RateLimit` goes back up at a front when a gate behind it pauses](ud7-header-rises-at-a-front.md)
- [UE1: behind a logger, a WebSocket outlives a revocation](ue1-socket-behind-a-logger.md)
- [UE10: behind the middlewares, a refused upload gets a reset](ue10-refused-upload-at-a-middleware.md)
- [UE10b: behind the Express middleware, a refused upload got a reset](ue10b-refused-upload-behind-express.md)
- [UE11: the TypeScript middleware answered 500 to every call in HTTP/2](ue11-middleware-in-http2.md)
- [UE12: an expiry cut a download whose Content-Length Node had added](ue12-length-that-node-added.md)
- [UE2: a second Express middleware took a live session for none](ue2-second-middleware-loses-the-session.md)
- [UE2b: a second Go middleware takes a live session for none](ue2b-second-go-middleware-loses-the-session.md)
- [UE3: an answer that the Express middleware cut looked whole behind nginx](ue3-cut-answer-looks-whole.md)
- [UE3b: an answer that the Go middleware cuts looks whole behind nginx](ue3b-cut-go-answer-looks-whole.md)
- [UE4: `_method` passes the Go middleware in a form that was read further out](ue4-method-in-a-parsed-form.md)
- [UE5: behind nginx, HAProxy and Caddy, a body ran as another tenant's call](ue5-body-runs-as-a-call-behind-proxies.md)
- [UE6: a server that is handed its connections opened WebSockets with no key](ue6-server-that-is-handed-connections.md)
- [UE7: behind HAProxy, a gRPC stream that kept sending got 504 after 60 s](ue7-haproxy-ends-a-client-stream.md)
- [UE8: a WebSocket that an Express route opened outlived a revocation](ue8-socket-that-a-route-opens.md)
- [UE9: reading ahead meets the handler's deadline, for a body with a length](ue9-read-ahead-of-a-sized-body.md)
- [UF1: used keys went back to "not seen" when every keeper crashed after the gates had restarted](uf1-uses-lost-with-every-keeper.md)
- [UF2: after a restore, bills said that a gate had crashed though none did](uf2-restore-makes-up-a-crash.md)
- [UF3: a shadow bucket from 0.2.0 was enforced with no refusal, and allowed 176 of 100](uf3-old-shadow-bucket-enforced.md)
- [UF4: a restore forgot a real crash, so a short bill gave no warning](uf4-restore-forgets-a-crash.md)
- [UF5: a plan's bucket that is added and edited while no gate runs begins empty](uf5-plans-bucket-begins-empty.md)
- [UG1: after an upgrade, a bucket that was enforced with a longer fill time allowed nothing](ug1-enforced-with-a-longer-fill-time.md)
- [UG2: a gate that fell silent before a shadow bucket was made shut it once it was enforced](ug2-silent-before-the-bucket-was-made.md)
- [UG3: a deploy lifted a bucket's fence while its debtor was cut off](ug3-deploy-lifts-a-buckets-fence.md)
- [UG4: after a crash, a restart of all gates empties a bucket that was once a shadow](ug4-restart-of-all-gates-empties-a-bucket.md)
- [UG5: while a gate was silent or older, each shadow bucket that had been over was counted every 3 s](ug5-counts-that-cannot-end.md)
- [UG6: among gates of two releases a shadow bucket's debt never ends](ug6-debt-among-older-gates.md)
- [UG7: a large plan's shadow bucket that is enforced after a crash stays shut for minutes](ug7-large-plan-enforced-after-a-crash.md)
- [UH1: one refused POST crashed a Node server whose connections are Duplex streams](uh1-refusal-on-a-duplex-crashes.md)
- [UH2: behind a writer that holds answers back, a handler's 402 arrived as a 200](uh2-flush-passes-a-holding-writer.md)
- [UH3: behind a compressor or a logger, the refusal of an upload was late or lost](uh3-refusal-is-late-behind-a-wrapper.md)
- [UH4: behind a simple gzip wrapper, a refusal had a wrong length](uh4-refusal-has-a-wrong-length.md)
- [UH5: behind a writer with no `Unwrap`, a cut answer looks whole](uh5-writer-without-unwrap.md)
- [UH6: a server that never listens made another open WebSockets with no key](uh6-spare-server-opens-sockets.md)
- [UH7: in HTTP/1.0, a revocation did not free a handler whose caller does not read](uh7-handler-is-held-in-http-10.md)
- [UH8: a second Go middleware sent the first key's session with another key](uh8-session-goes-with-another-key.md)
- [UH9: in HTTP/2, an upload that the TypeScript middleware cut looked whole to its handler](uh9-cut-upload-in-http2-looks-whole.md)
- [UI1: an upload that a Node API had accepted was lost](ui1-close-loses-an-upload.md)
- [UI2: nginx spent 40 ms of CPU on each MB of a body](ui2-nginx-searches-every-byte.md)
- [UI3: told to close, Jetty's broken answer arrived as a whole 200](ui3-close-hides-a-broken-answer.md)
- [UI4: behind HAProxy, dead clients' gRPC calls kept their places](ui4-haproxy-keeps-dead-clients-calls.md)
- [UJ1: the proxies said "close" with protobuf, gzip and ZIP](uj1-binary-bodies-say-close.md)
- [UJ2: behind nginx, a body in tiny chunks ran as a call](uj2-tiny-chunks-hide-a-call.md)
- [UJ3: two Go middlewares that described one key lost its session](uj3-described-key-loses-the-session.md)
- [UJ4: a server that wraps an Express app opens WebSockets with no key, if another serves that app directly](uj4-app-in-two-servers.md)
- [UJ5: in HTTP/2, a request that the TypeScript middleware cuts emits `close` twice](uj5-close-comes-twice.md)
- [UK1: "close" was said with chunked lines near 1 MB, and with MessagePack](uk1-close-with-lines-and-messagepack.md)
- [UK2: a hidden call with no slash in its path passed the proxies' patterns](uk2-hidden-call-with-no-slash.md)
- [UK3: an outer Go middleware that named another key took the session from the inner one](uk3-outer-key-takes-the-session.md)
- [UK4: a later edit let an enforced bucket's fence run out while its debtor was cut off](uk4-later-edit-outlasts-a-fence.md)
- [UK5: with one gate silent, a restart of the others shuts buckets that were enforced in calm](uk5-restart-beside-a-silent-gate.md)
- [Every token with no `aud` is refused](no-audience.md)
- [After a migration from format 8, bills wait for gates that outlived their keepers](format-8-gates-awaited.md)
- [Smaller things that are open](smaller-things.md)
