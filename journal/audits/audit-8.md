# The eighth audit: edits at every moment of a fault

**In 59 runs, with 24,071,148 recorded calls and 2,743 faults, no acknowledged change or session was lost but by a disaster, no revoked key was allowed after 2 s, and no window passed the highest limit that it had had.
We found six bugs. One is fixed, two are fixed in part, and three are open. Limits still lose units when gates are killed, and a client with no token still sees versions go back.**
This page is a record. Its author wrote none of the product, and used [`lab/recorder`](../../lab/recorder/main.go) to judge each run against [the promises](promises.md). It follows [the seventh audit](audit-7.md).

Every node was a process of its own. Two or three clusters and their clients usually shared eight cores. Fixes were landing meanwhile, so each run names its commit.
**Runs 60 to 68 are of e6346486.** After it the product changed only by [L12's fixes](../bugs/l12-hedged-trickle.md) and one guard for buckets. They showed C26, C31, C32 and other known issues, and the early `limit_reached` of run 60 that is described below.
Runs 37 to 51 had fixes of C28, C30 and C31 in the ledger, or some of them. Those were then taken out, since they changed format 8.

The new profile `sweeps` makes 18 kinds of edit or burst every 400 ms through each of twelve faults that kill no gate. Each tenant must then get exactly its limit. `blackouts` stops all gates of some regions or of all, and often gives them new disks.
`ages` plays two years with long stops, and `burdens` has one tenant with costly rules and a full audit trail. Any run can now cross the end of a month, or have clocks that are 22 ms wrong.

## What was found

| Id | What happened | Run | Now |
|---|---|---|---|
| C32 | A window that was lowered to 1,170 as three regions' gates stopped cleanly allowed 15 calls after 5 s, and reached 1,474. No gate was killed. | 44, 62 | [Open](../bugs/c32-lowered-while-stopped.md). |
| C28 | A limit of under an hour that was added within about a second of a clean stop lacked the stopped gates' parts. If all gates stopped, it allowed 0 of 100. | 13, 19, 20, 27, 28 | [Fixed](../bugs/c28-added-after-a-stop.md), unless the log's time lags. No added limit was short in runs 61 and 63. |
| C30 | A limit that was replaced just before a window, and put back after a deploy, said `limit_reached` at 80 of 200. | 22, 35 | [Fixed](../bugs/c30-put-back-after-a-deploy.md) for a window within four minutes of the deletion. It has not shown since, but the recorder meets it only by chance. |
| C31 | A new bucket of 100 gave 80 calls if a region's gates stopped without hearing of it, and none if no gate was running. | 27, 28, 61, 63 | [Open](../bugs/c31-new-bucket.md). Its fix needs a new format. |
| C29 | A `limit_reached` named the version from just before the raise of a cost that made it true. | 17, 29, 31 | [Fixed](../bugs/c29-cost-of-a-later-version.md). It has not shown since. |
| C27 | Before an upgrade was finished, a keeper's disk was rolled back. Bills by the hour then kept 42 calls, of which bills by the day had 3. | 2 | [Fixed](../bugs/c27-hours-and-days-disagree.md) after this audit, for keepers of this release. |

C14, C26, K3, P2, Q1, Q16, Q18 and the losses of killed gates still show, as the known issues say. Q16 goes further than its row had said: in run 18 a window that began 11 s after every node was killed allowed nothing.
In run 47, long windows lost the units that one gate had in hand when it stopped while its keeper was paused. By reading, that is W18.
In runs 49 and 60, windows that were open at `upgrade finish` said `limit_reached` just after it, at 96 and 93 of 100. C26's page expects `share_empty` there, and we did not trace that.
Once, in run 39, a bucket that was spent during a cut gave 99 of 100, and then `share_empty` for 25 s. We did not trace that either.

## The runs

| Run | Commit | Flags | Calls | Faults |
|---|---|---|---|---|
| 1 | cc66727 | `-faults ages -gates 1` | 385 | 79 |
| 2 | cc66727 | `-faults upgrade -linger 40s -then tangles -seed 801 -for 420s` | 1,242,129 | 138 |
| 3 | cc66727 | `-faults tangles -midnight 80s -seed 802 -for 150s` | 458,298 | 93 |
| 4 | cc66727 | `-faults disasters -seed 805 -for 380s` | 911,667 | 44 |
| 5 | cc66727 | `-faults blackouts -seed 803 -for 150s` | 502,548 | 78 |
| 6 | cc66727 | `-faults burdens` | 101,362 | 0 |
| 7 | cc66727 | `-faults knots -keepers 2 -drift -seed 804 -for 150s` | 464,987 | 143 |
| 8 | cc66727 | `-faults snarls -midnight 70s -seed 805 -for 150s` | 435,789 | 86 |
| 9 | cc66727 | `-faults upgrade -straight -then tangles -seed 807 -for 200s` | 585,556 | 56 |
| 10 | cc66727 | `-faults details` | 24,300 | 13 |
| 11 | 025f6cb | `-faults slow -seed 806 -for 150s` | 501,706 | 15 |
| 12 | 025f6cb | `-faults disasters -seed 809 -for 250s` | 316,004 | 67 |
| 13 | 025f6cb | `-faults blackouts -keepers 2 -drift -midnight 90s -seed 811 -for 150s` | 321,019 | 106 |
| 14 | 025f6cb | `-faults upgrade -straight -then blackouts -seed 813 -for 220s` | 548,501 | 39 |
| 15 | 23d77ca | `-faults splits -seed 815 -for 150s` | 348,651 | 43 |
| 16 | 23d77ca | `-faults vouch -seed 816 -for 90s` | 277,587 | 6 |
| 17 | 23d77ca | `-faults bills -midnight 100s -seed 817 -for 150s` | 425,708 | 44 |
| 18 | 23d77ca | `-faults power -midnight 60s -seed 818 -for 120s` | 291,106 | 11 |
| 19 | 1148cd4 | `-faults sweeps -seed 0 -for 1s` | 49,191 | 2 |
| 20 | 1148cd4 | `-faults sweeps -seed 1 -for 260s` | 395,998 | 22 |
| 21 | 1148cd4 | `-faults upgrade -straight -linger 30s -then tangles -seed 821 -for 280s` | 844,629 | 102 |
| 22 | 1148cd4 | `-faults blackouts -seed 822 -for 150s` | 476,143 | 55 |
| 23 | 1148cd4 | `-faults disasters -seed 811 -for 150s` | 231,337 | 37 |
| 24 | 415effb | `-faults upgrade -straight -then blackouts -seed 824 -for 220s` | 641,905 | 68 |
| 25 | 415effb | `-faults partings -seed 825 -drift -for 150s` | 427,373 | 75 |
| 27 | 415effb | `-faults sweeps -seed 0 -for 230s` | 492,468 | 19 |
| 28 | 415effb | `-faults sweeps -seed 6 -for 250s` | 495,586 | 11 |
| 29 | 415effb | `-faults storm -keepers 2 -retain 65536 -seed 829 -for 100s` | 251,078 | 97 |
| 30 | 415effb | `-faults copies -seed 830 -for 110s` | 336,587 | 43 |
| 31 | 43eb9d5 | `-faults renewals -keepers 2 -seed 831 -for 120s` | 317,606 | 25 |
| 32 | 43eb9d5 | `-faults mixed -seed 832 -for 150s` | 408,041 | 24 |
| 33 | 43eb9d5 | `-faults replace -seed 833 -for 100s` | 290,273 | 10 |
| 34 | 43eb9d5 | `-faults clocks -seed 834 -for 110s` | 306,870 | 36 |
| 35 | 43eb9d5 | `-faults tangles -keepers 2 -seed 835 -tenants 120000 -for 150s` | 462,104 | 53 |
| 36 | 43eb9d5 | `-faults exile -seed 836 -for 100s` | 294,004 | 4 |
| 37 | 7a3ab7a | `-faults gates -seed 837 -for 120s` | 279,274 | 25 |
| 38 | 7a3ab7a | `-faults sweeps -seed 0 -for 230s` | 491,187 | 19 |
| 39 | 7a3ab7a | `-faults sweeps -seed 6 -for 250s` | 496,148 | 11 |
| 40 | 7a3ab7a | `-faults leaps` | 400 | 21 |
| 41 | e894317 | `-faults thief -for 60s` | 180,461 | 2 |
| 42 | e894317 | `-faults disks -seed 842 -for 80s` | 230,236 | 14 |
| 43 | e894317 | `-faults reloads -for 40s` | 162,140 | 7 |
| 44 | e894317 | `-faults blackouts -seed 822 -for 150s` | 452,324 | 55 |
| 45 | e894317 | `-faults sweeps -seed 2 -for 140s` | 334,531 | 16 |
| 46 | e894317 | `-faults sweeps -seed 8 -for 140s` | 225,749 | 4 |
| 47 | e894317 | `-faults blackouts -seed 847 -for 150s` | 471,471 | 74 |
| 48 | e894317 | `-faults snarls -seed 848 -for 150s` | 455,346 | 108 |
| 49 | e894317 | `-faults upgrade -amid keepers -seed 849 -then tangles -for 480s` | 1,317,081 | 80 |
| 50 | e894317 | `-faults knots -keepers 2 -seed 850 -retain 262144 -for 150s` | 330,964 | 82 |
| 51 | e894317 | `-faults keepers -seed 851 -for 150s` | 335,281 | 20 |
| 60 | e2ab210 | `-faults upgrade -seed 861 -then tangles -for 400s` | 1,084,567 | 77 |
| 61 | e2ab210 | `-faults sweeps -seed 0 -for 230s` | 440,976 | 16 |
| 62 | e2ab210 | `-faults blackouts -seed 862 -for 130s` | 364,762 | 67 |
| 63 | e2ab210 | `-faults sweeps -seed 6 -for 230s` | 553,922 | 11 |
| 64 | e2ab210 | `-faults mixed -seed 864 -for 120s` | 347,071 | 26 |
| 65 | e2ab210 | `-faults disasters -seed 865 -for 280s` | 406,367 | 77 |
| 66 | e2ab210 | `-faults snarls -midnight 60s -drift -seed 866 -for 110s` | 334,344 | 92 |
| 67 | e2ab210 | `-faults details` | 24,276 | 13 |
| 68 | e2ab210 | `-faults knots -keepers 2 -seed 868 -retain 262144 -for 100s` | 273,774 | 82 |

The upgrades were from the real bea300c, but for run 9, which was from the last build with format 6. Run 26 tried a patch for C28, and is left out of the figures. The other missing numbers were planned and not run. The runs on quiet cores were among those, so B11, B15, B16, D30 and D69 were not checked.

## The recorder's own checks

We read the last eight commits of the recorder, and found no check that had been loosened without cause.

- **The real bea300c** failed the checks of a lowering and of buckets in `sweeps`, and those of lost tokens, reused versions and overspent windows in `disasters`.
- **Doctored records** fail those of changing terms, true windows, buckets, and calls in their own day and month. `TestADoctoredRecordFailsItsCheck` keeps those.
- **Real bugs** failed those of added limits and of hours that add up to the day.
- **Planted bugs** failed those of D39's 250 ms, D50's bounds, D55's retention and D68's costly calls.
- **Not shown to fail:** D5's 24 hours, where a planted span of 6 hours passed; D56's year; sessions of 30 days; a bill's wholeness after a disaster; and the verdict of a costly call.

The recorder made these mistakes, and nobody else has reviewed the two changes for them. In run 2 it called each failure at a proxy a fault of the upgrade, also after `-linger` had stopped all of that proxy's gates. D76's two checks now end where those faults begin, and D57 and D60 cover the rest.
In run 4 it drained a refilling bucket without end, until we suspended that tenant. In run 13, on full cores, five clients were still getting units when their minute ran out, and seven right answers of `version_lost` took over 2 s.
The lab sometimes sent SIGTERM to a gate that had run for under 0.2 s, and reported that it had not stopped cleanly.

## Each promise

*Held* means only that these records did not break it. The figures are sums over all runs that made the check.

| Id | Result | By what record |
|---|---|---|
| B1 | Held | 109,449 acknowledged edits, each found once in every keeper's audit trail. A region that was cut off answered none of 8,702 requests. |
| B2 | **Broken** with no token | P2: 9,345 of 135,878 answers to a client that roams. It held at one gate, and with a token. |
| B3 | Held | 1,162,113 calls, and 360 with the tokens of lost changes. |
| B4 | Held | 16,071,644 decisions, and 128,085 calls to regions that were cut off. Frozen clocks were not tried. |
| B5 | **Broken** after a lowering | Q1: with gates killed or silent, lowered windows allowed 1,584 of 1,194 in run 30, 87 of 60 in run 36, and 611 of 600 in run 37. So did windows that were lowered as a region stopped (C32), or before an upgrade was finished (C26). No window passed the highest limit that it had had. |
| B6 | Held | 333,350 uses of live sessions, and sessions of 30 days through long stops. |
| B7 | **Broken** for limits, and for bills in format 7 | C14, C26 to C31, K3, Q16, Q18, W18, and units that die with a gate. In run 60, keepers of bea300c gave short bills for an hour that had just ended (C25). Allow and deny held. |
| B8 | Held | As B1, D6, D37 and D54. Run 33 replaced every disk in turn. |
| B9 | **Broken** for limits | As B7, and calls got `share_empty` while their limit had room. No run was without faults. Allow and deny held, as D37. |
| B10 | As the other rows | Every check covers every region. |
| B11 | Not checked | No run had quiet cores. The seventh audit found it broken, probably by the machine. |
| B12 | **Broken**, probably by the machine | In run 5, 23 of 375,653 decisions took 60 ms or more, and on full cores up to 15% did. Long round trips were not played. Units followed the traffic, as D29. |
| B13 | Held, but for C29 | 15,169,006 decisions, against an exact model of keys and simple rules. |
| B14 | **Broken** | No share was reissued, sessions were honoured, and later windows were whole. But a killed region's units were lost: in run 10 an hour allowed 54 of 100. |
| B15 | Not checked | The seventh audit has the last record. |
| B16 | Not checked | The seventh audit has the last record. |
| B17 | Not checked | Run 35 had 120,000 tenants, but no run had 40M keys or 2M calls a second. |
| D1 | Held | As B1. Writes that were synced and then dropped were played only as old disks. |
| D2 | Held in part | Service came back after every node, or every keeper, was killed at once, with every change, session and token. A kill is SIGKILL, so no unsynced write was lost. |
| D3 | Held | 43,043 requests, none of them decided before the vouch. |
| D4 | Held | 109,449 edits. 150,509 reads showed only whole edits, and nothing of 2,296 that were rejected. |
| D5 | Held | 285,261 tries, and 12,207 reuses of an id. In run 1 an id gave its first answer after 23 hours and 55 minutes. |
| D6 | Held, once upgraded | 236,101 reads. Of 739 bills at keepers that were cut off, only two were given, by a keeper of bea300c. |
| D7 | Held | 6,182 commands, and 1,028 imports. |
| D8 | Held | As B3. |
| D9 | Held | 14,638,969 answers. None of 10,132 steps back was over 2 s. |
| D10 | Held | 1,065,206 answers to the Go client, and 420,707 to the TypeScript client. |
| D11 | Held at gates | 100 calls with lost tokens and sessions. No version was used twice through restores, two restores of one backup, rollbacks and vouches. The clocks were right at each. |
| D12 | Held | As B4. |
| D13 | Held | 4,055 calls, each after a put, a rotation, an import or an undo that might have lifted a revocation. |
| D14 | Held | 15,915,056 decisions after an `Enforce`. |
| D15 | Held | 8,192 windows of 15 s to a month, 157,789 allows with a cost, and 110 windows through disasters. G1 did not show, though some rollbacks had no witness in reach. |
| D16 | Held | Every span that begins at one of 98,738 allows, also through disasters and with clocks 22 ms wrong. |
| D17 | Held | 6,451,897 allows, also across the end of a month. None of 149,437 allows took a true window past its limit. |
| D18 | Held, but for C14 | Costs that changed, limits that went in and out of shadow, and two enforced limits at once. A vouch cut one short. |
| D19 | Held | As D15, and 171,556 allows as costs, lengths and plans changed. |
| D20 | **Broken** | C28, C30 and C31. In run 9 a window from before an upgrade's finish lost its raises, and ended at 154 of 354 (C26). |
| D21 | Held | As D15, and 59,848 spans after a bucket's rate or burst had changed. |
| D22 | **Broken** | C26 and C32. In format 8 no window allowed more than its new limit more. |
| D23 | Held | 997,529 allows. |
| D24 | Held | 4,046 answers in run 35, while a plan of 120,000 tenants was reshaped again and again amid overlapping faults. |
| D25 | **Broken** | C14, C26, C28, C29, C30, C31 and Q18. `Retry-After` held in 1,736,885 answers. |
| D26 | **Broken** | C14, and W18 in run 47. A keeper's death cost at most 1.4 s of `quota_unavailable`. |
| D27 | Held | `Quota` showed at least what was lost, in 115 windows. A region that lost power took no more than its share. |
| D28 | **Broken** | C28, C30 and W18 lost units to clean stops, and Q16 took a window that began 11 s after the kill. Every other window of `sweeps` was whole. |
| D29 | Held | 40 bursts got their fifth, or their half in the usual region, and each retry a second later passed. |
| D30 | Not checked | The seventh audit has the last record. |
| D31 | Held, but for Q18 | 8,577,086 headers of policy, and 2,717,446 of what remains. With wrong clocks, calls that were charged twice made that 2 too low in run 25. |
| D32 | Held | After restores, and after a crash 95 s after the last call. |
| D33 | Held | As B6. |
| D34 | Held | 442,945 ended, expired or stolen sessions. |
| D35 | Held | As D34, and 67,069 calls to the gate that had just confirmed the end. |
| D36 | Held | 316 bursts of three times the rate. |
| D37 | Held | As B13 and D42, and calls over a Unix socket. |
| D38 | **Broken**, probably by the machine | As B12. On full cores, 529 of 20,565 calls waited over 2 s and 50 ms. |
| D39 | **Broken**, probably by the machine | On full cores, 103,407 of 15,485,660 calls waited 50 ms over their bounds. In run 6 each of 97,759 costly calls was decided or shed in time. |
| D40 | Held | As B1. In run 42, five keepers whose syncs failed as on a full disk, and one with flipped bits, stopped and said why. |
| D41 | Held | Damaged, old and missing copies, lost pasts, and 320 calls to gates that could write no file, or whose folder was gone. |
| D42 | Held | 749,869 calls against random rules, each judged by Cedar's own library. A `forbid` that errored denied. |
| D43 | Held, once upgraded | Of 415,848 calls that reached the API, the only forbidden ones were 53 of `CONNECT`, at gates of the older builds. |
| D44 | Held | 133,049 calls after an expiry, and suspensions as D42. |
| D45 | Held | 19,371 calls, over chains of up to 12 rotations. |
| D46 | Held | 26,355 answers of `Explain`, shadow rules as D42, and 48 runs of `rule test`. |
| D47 | Held | Statuses and reasons, as B13, and 6,411,597 bodies. |
| D48 | Held | 6,232,137 refusals had an id, 120,318 were explained, and 16,922 altered ids were refused. What an id gives away was not checked. |
| D49 | Held | Two operators raced. 4,537 undos overwrote nothing, and each of 3,701 refusals had a reason. |
| D50 | Held | As B1, and after restores. In run 6 a tenant edited until its own records were dropped, and nobody else's were. |
| D51 | Held | 54,148,729 counts. 581,030 were in their own hours, days and months. |
| D52 | Held | 75,948 counts in last bills. |
| D53 | Held in format 8 | Every bill that succeeded had every call of over a minute ago, but for a killed gate's last 15 s. In runs 2 and 49, keepers' faults in format 7 lost some, which D52 excuses. |
| D54 | Held | 150,786 bills, none of which lacked a call that an earlier bill of its keeper had. After disasters 30 bills were whole, and 100 were refused. |
| D55 | **Broken** in format 7 | C27. Otherwise all keepers ended with the same bill. In run 1, hours of 47 hours ago and a day of 399 days ago were kept, also by keepers with new disks. |
| D56 | Held, once upgraded | Of 12,779 reads, only two went back, at a keeper of bea300c with a new disk. In run 1 a day of 410 days ago was kept. |
| D57 | Held | 1,064,245 calls. Both middlewares answered 503 when they had no gate. |
| D58 | Held | 411,477 calls. |
| D59 | Held | 3,820 keys, and the TypeScript client's edits, as D5. |
| D60 | Held | None of 448,134 calls through nginx, Caddy, HAProxy, the gate's proxy and the middlewares failed while a gate was healthy, and none was doubled. |
| D61 | Held | Nothing forged was in 415,848 calls that reached the API, and all 380 tunnels were WebSockets. |
| D62 | Held | 17,940 uses of revoked tokens, and 17,841 requests beyond a role. |
| D63 | Held | 23,228 requests. |
| D64 | Held, once upgraded | 82,251 answers. Before that, 37 errors named a keeper. |
| D65 | Held | Every file of every node, a backup and the metrics, searched at the end of each run, and 1,002 batches of spans and logs. |
| D66 | Held | 6,746 strangers. No listener went beyond loopback without `plaintext`. In run 43 every node got a bad certificate and then the good one, again and again. |
| D67 | Held in part | Run 41: a thief with a gate's key opened no lane of the keepers, and cost no other gate its lease. The bounds on what it may do were not measured. |
| D68 | Held in part | In run 6 one tenant's costly calls held up none of another's. Floods of edits were not played. |
| D69 | Not checked | The seventh audit has the last record. |
| D70 | Held | None of 772,836 calls was `stale` because of another region's fault, and changes resumed within 2 s of a region's loss. |
| D71 | Held, but for one slow return | In run 35, on full cores and with 120,000 tenants, a keeper with an old disk took 82 s to catch up. Every other node was ready within a minute of each repair, and none exited. A healed region decided again within about a second. |
| D72 | Held, but for slow starts | None of 455,416 calls after a 200 from `/readyz` was `stale`. `/livez` missed 21 of 91,599 requests. Those that we looked at went to gates that took over a second to begin listening, on full cores. |
| D73 | Held | Standbys were promoted, and keepers removed and added, also amid overlapping faults. No session was refused when a keeper died. |
| D74 | Held | Run 40 stepped the clocks of one, two and all regions by up to a month. Run 34 had steps of 0.2 s to 2 h under the full load. An operator confirmed 13 leaps after long stops. |
| D75 | Held for keys, sessions and the trail | 7 restores under running gates. |
| D76 | **Broken** for limits and bills | C26, C27 and the older builds' bugs. No call by a client library, or through nginx, Caddy or HAProxy, failed while nodes were being replaced. In run 49 a middleware refused 38 calls while its region was cut off. Run 60 went forward, back and forward again before the finish. Run 9 upgraded from format 6. Formats 4 and 5 were not tried. |
| D77 | Held | 4,422 tenants with names such as `000123`, read back. |
| D78 | Held | 349 logs had every line. With its log and its collector stuck, a gate held up no call, and counted every line that it dropped. |
