# Bugs

Each page says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.
[The known issues](../../docs/known-issues.md) lists those that are open, and [one page](../measurements/cost-of-the-fixes.md) measures the fixes together.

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
- [A gate that stopped with no limits was dealt one later](stop-with-no-limits.md)
- [A migration trusted a keeper that missed the last run](migrating-a-stale-keeper.md)
- [Caddy's health checks grow with the square of the gates](caddy-health-checks.md)
- [A new gate was ready before it would hold a call](ready-before-dealt.md)
- [`limit_reached` came early after a gate stopped during a cut](reached-early-after-a-stop-in-a-cut.md)
- [A returning gate's latest calls counted twice](counted-twice-on-return.md)
- [Lowered and enforced long limits overspent, or lent nothing, amid faults](long-edits-amid-faults.md)
- [Three seeds of the simulation fail](three-seeds.md)
