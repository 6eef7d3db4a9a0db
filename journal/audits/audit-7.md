# The seventh audit: faults that overlap

**In 44 runs, with 15,892,216 recorded calls and 2,176 faults, no acknowledged change or session was lost, and no revoked key was allowed after 2 s. Of the nine bugs that we found, five are fixed, two have not shown since other fixes, and two are open.
Limits still lose units when gates are killed, and a client with no token still sees versions go back.**
This page is a record. Its author wrote none of the product, and used [`lab/recorder`](../../lab/recorder/main.go) to judge each run against [the promises](promises.md). It follows [the sixth audit](audit-6.md).

Fixes were landing meanwhile, so each run names its commit. Every node was a process of its own. Two or three clusters and their clients usually shared seven cores.

Earlier audits mostly repaired each fault before the next. The new profiles `tangles`, `knots` and `snarls` let the links, keepers and gates of two regions fail independently, while the other regions are deployed without rest.
The first only stops gates cleanly, the second also pauses and starves them, and the third also kills them. `splits` leaves no majority for up to 45 s.

## What was found

| Id | What happened | Run | Now |
|---|---|---|---|
| C26 | A window of 15 minutes that was open when an upgrade was finished was lowered to 1,320 some 18 s later, and went on to 2,653. Only windows from before the finish did so, and none passed its highest limit. | 41 | [The lowering now holds](../bugs/c26-lowered-after-a-finish.md). That was fixed after this audit. |
| C25 | A bill for an hour that had ended 4 ms before succeeded with 4,314 of 4,551 calls. | 10, 11 | [Fixed](../bugs/c25-bill-at-the-hour.md). Run 27 crossed an hour and had no short bill, but two regions were cut off just then, so that proves little. It still showed in run 28, in format 7. |
| C22 | With no gate killed, a lowered hour allowed 841 calls of 840, and after a raise 1,042 of 1,041. | 5 | [Fixed](../bugs/w18-paused-gate.md). Run 17 had such faults, and did not show it. |
| C23 | With no gate killed or paused, windows that were lowered during deploys said `limit_reached` at 642 of 906, and at 641 of 750. | 7, 6 | Not seen since [C16's fix](../bugs/c16-listed-after-its-farewell.md), nor in runs 30 and 27, which had the same seeds. It was [traced later](../bugs/c18-c23-taken-for-dead.md). |
| C18 | With no gate killed or paused, a raised window said it at 233 of 236. | 2 | Not seen since [Q2's fix](../bugs/q2-lost-frames.md), nor in run 15, which had the same seed. [A likely cause](../bugs/c18-c23-taken-for-dead.md) was found later. |
| C20 | An answer said `limit_reached` of a limit of 4,590 with 3,533 spent. It named a version from just before the lowering that made it true. | 3, 6 | [Fixed](../bugs/c20-limit-of-a-later-version.md). |
| C24 | With only clean stops, a key in constant use was "not seen" for three minutes. | 6 | [Fixed](../bugs/c21-last-use-lost.md). Run 27 had the same seed, and did not show it. |
| C21 | So it was after each keeper had crashed once. | 3 | Fixed with C24. |
| C19 | An unused bucket of 100, whose burst went to 101 and back during deploys, gave 79. | 2 | [Open, as K3](../bugs/k3-q10-surplus.md). Since its fix in part, such buckets give 87 to 98. One that was never edited gave 98 in runs 2 and 27, where 99 is promised. |

C16 did not show in run 16, nor C17 in run 20. Those had the flags that first showed them. A seed chooses the faults, but not their timing or the clients' edits, so a rerun is like the first run and no copy of it.
C14, P2, Q1, Q18 and the losses of killed gates still show, as the known issues say.

## The runs

| Run | Commit | Flags | Calls | Faults |
|---|---|---|---|---|
| 1 | 1e562c5 | `-faults mixed -seed 701 -for 150s` | 388,021 | 28 |
| 2 | 1e562c5 | `-faults tangles -seed 707 -for 150s` | 430,743 | 90 |
| 3 | 1e562c5 | `-faults keepers -seed 708 -tenants 120000 -for 150s` | 481,666 | 15 |
| 4 | 1e562c5 | `-faults details` | 24,261 | 11 |
| 5 | 1e562c5 | `-faults knots -keepers 2 -seed 710 -retain 262144 -for 150s` | 451,358 | 124 |
| 6 | 9e18b78 | `-faults partings -seed 702 -for 150s` | 414,686 | 65 |
| 7 | 9e18b78 | `-faults tangles -keepers 2 -seed 711 -for 150s` | 370,994 | 94 |
| 8 | 90fae8a | `-faults storm -keepers 2 -seed 703 -retain 65536 -for 100s` | 258,006 | 89 |
| 9 | 87b6ce1 | `-faults snarls -seed 713 -for 150s` | 399,531 | 109 |
| 10 | 91ff11d | `-faults tangles -seed 712 -for 170s` | 496,920 | 107 |
| 11 | 91ff11d | `-faults bills -seed 714 -for 170s` | 475,753 | 36 |
| 12 | 4367ca1 | `-faults splits -seed 716 -for 170s` | 501,045 | 41 |
| 13 | 4367ca1 | `-faults upgrade -amid keepers -then tangles -seed 715 -for 560s` | 1,564,868 | 171 |
| 14 | 26d75c8 | `-faults disasters -seed 705 -for 200s` | 266,064 | 44 |
| 15 | cae7226 | `-faults tangles -seed 707 -for 150s` | 476,409 | 95 |
| 16 | 0e10b98 | `-faults partings -seed 1 -for 150s` | 417,921 | 29 |
| 17 | 0e10b98 | `-faults knots -keepers 2 -seed 721 -for 150s` | 392,106 | 110 |
| 18 | cc1833f | `-faults slow -seed 704 -for 150s` | 406,268 | 14 |
| 19 | cc1833f | `-faults vouch -seed 723 -for 90s` | 231,217 | 6 |
| 20 | 455e1cf | `-faults storm -keepers 2 -seed 4 -retain 65536 -for 100s` | 233,386 | 55 |
| 21 | 455e1cf | `-faults replace -seed 706 -for 100s` | 255,695 | 14 |
| 22 | 455e1cf | `-faults details` | 24,329 | 11 |
| 23 | fc17315 | `-faults thief -for 60s` | 166,326 | 2 |
| 24 | f4e6231 | `-faults power -seed 724 -for 110s` | 319,500 | 17 |
| 25 | f4e6231 | `-faults renewals -keepers 2 -seed 729 -for 120s` | 309,195 | 29 |
| 26 | ffedd0d | `-faults clocks -seed 725 -for 110s` | 313,115 | 32 |
| 27 | c9ccdfb | `-faults partings -seed 702 -for 230s` | 516,444 | 81 |
| 28 | c9ccdfb | `-faults upgrade -seed 733 -then tangles -for 400s` | 917,771 | 61 |
| 29 | c9ccdfb | `-faults details -keepers 2` | 24,221 | 13 |
| 30 | 94b6365 | `-faults tangles -keepers 2 -seed 711 -for 150s` | 379,221 | 89 |
| 31 | a40120c | `-faults none -for 60s` | 211,380 | 0 |
| 32 | d6e1026 | `-faults reloads -for 40s` | 151,709 | 7 |
| 33 | c7c540a | `-faults copies -seed 726 -for 110s` | 312,235 | 44 |
| 34 | 17a5a2e | `-faults outages -gates 1 -seed 737 -tenants 120000 -keys 40000000 -rules 300000 -for 150s` | 425,569 | 21 |
| 35 | 59fdec6 | `-faults leaps` | 376 | 21 |
| 36 | 84823d7 | `-faults crowds` | 43,263 | 0 |
| 37 | 487da37 | `-faults floods -for 60s` | 203,783 | 0 |
| 38 | 5c088d5 | `-faults far -for 60s` | 194,719 | 20 |
| 39 | 5c088d5 | `-faults disks -seed 743 -for 80s` | 240,227 | 20 |
| 40 | 6fc363c | `-faults knots -keepers 2 -seed 745 -for 130s` | 296,370 | 98 |
| 41 | 6fc363c | `-faults upgrade -seed 744 -then tangles -for 400s` | 1,069,694 | 113 |
| 42 | 6fc363c | `-faults disasters -seed 740 -for 170s` | 191,908 | 25 |
| 43 | 6fc363c | `-faults mixed -seed 746 -for 130s` | 375,001 | 24 |
| 44 | 6fc363c | `-faults storm -keepers 2 -seed 747 -retain 65536 -for 80s` | 268,942 | 101 |

Four more runs were stopped before they could be judged, one was set up wrongly, and one could not be built. The upgrades were from the real bea300c. Each went forward one node at a time, back and forward again, and was then finished.
The last five runs are of 6fc363c. Later commits are not checked.

## The five checks that the sixth audit replaced

| The check | Our judgement |
|---|---|
| `/livez` of a gate that is killed or paused | As strict as it should be. It excuses only a missing answer, and only until a second after the repair. |
| The model of revoked keys | Stricter than before, since it now follows more keys. |
| The stranger who reached the thief | Right, but it was excused in every profile, and now is only in `thief`. A wrong name for its lane would have passed it, so a gate's key now opens that lane first. |
| Waits at a paused gate | **Too lax.** It left out the whole call, so it would have missed a decision below the call's token. It now excuses only the wait. |
| The version that will never come | **Too lax.** It no longer tried a version that a recovery can skip. It now tries both, and allows `version_lost` only from a gate that is past the version. |

We also read the change that excuses a gate of an earlier build in `lab/audit` (5bd0d9d). It excuses one claim, and only for processes that are not the build under audit.

## Whether the checks can fail

- **Planted bugs** failed the checks of D13, D24, D26's 3 s, D27's shares, D28's later window, D29's bursts, D31's exact remainder, D32, D36's `max_sessions`, D38's cap, D40, D41's disk, D46's `rule test`, D49's plans,
  D50's backup, D51's columns, hours and disasters, D65's spans, D66's listeners, D69's memory, D71's second, D74's sessions and changes, D78's stuck sinks, B16's traffic and a skipped version. A planted tunnel did not open.
- **Doctored records** fail those of D18's refused calls, D67's leases, D70's long round trips, a large plan's windows, a bill for an ended hour, tunnels, the middleware's 503 and a decision at a paused gate.
  `TestADoctoredRecordFailsItsCheck` keeps those. So each check that the sixth audit had not shown to fail has now failed.
- **Real bugs** failed those of a bill for an ended hour, of a lowering on its way, and of windows through a disaster, where a build from before 6a1527b did not state a grant.
- **Not shown to fail:** D25's 20 s, D37's socket, D66's refusal by TLS itself, B17's imported keys, D70's and D73's times after a keeper's death, D70's after a cut, and D72's stop with a broken disk.

The recorder made mistakes of its own, which the table below leaves out. In run 4 a rule for `rule test` was invalid, and an edit that needed it was never saved. In that run and run 22, the listener beyond loopback had an address that could not be bound.
In run 5 the fault `damage` spoilt a file with a region's units, so `knots` no longer plays it, and `snarls` does. In run 34, the 150 s in which a key's use must show began before the data was loaded, and the key did not yet exist. They now begin when it is put, and the run was judged again.
Nobody else has reviewed those four changes.

## Each promise

*Held* means only that these records did not break it. The figures are sums over all runs that made the check.

| Id | Result | By what record |
|---|---|---|
| B1 | Held | 87,822 acknowledged edits, each found once in every keeper's audit trail (518,180 times). A region that was cut off answered none of 8,548 requests. |
| B2 | **Broken** with no token | P2: 9,917 of 131,519 answers to a client that roams. It held at one gate, and with a token. |
| B3 | Held | 1,050,156 calls, and 70 with the tokens of lost changes. |
| B4 | Held | 13,712,043 decisions, and 134,951 calls to regions that were cut off. Frozen clocks were not tried. |
| B5 | **Broken** after a lowering | Q1: after gates were killed, lowered windows allowed 112 of 109 in run 33, and 847 of 840 in run 43. C26, and C22, which is fixed. No window passed the highest limit that it had had. |
| B6 | Held | 294,488 uses of live sessions. |
| B7 | **Broken** for limits | C14, K3, Q18, and units that die with a gate. C18, C20, C21, C23 and C25 broke it too, and no longer show in format 8. Decisions held. |
| B8 | Held | As B1, D6, D37 and D54. Run 21 replaced seven disks in turn. |
| B9 | **Broken** for limits | With no fault, 574 of 75,999 calls were refused while their limit had room. Allow and deny held, as D37. |
| B10 | As the other rows | Every check covers every region. |
| B11 | **Broken**, probably by the machine | In run 36, 42 of 33,185 calls took 5 ms or more, with a median of 0.35 ms. So did 30 of 21,510 requests for `/livez`, which decide nothing. That is the same share. |
| B12 | Held | In run 38 every round trip between regions took 560 ms or more, and none of 114,584 calls took as long. Units followed the traffic, as D29. |
| B13 | Held, but for C20 | 12,904,918 decisions, against an exact model of keys and simple rules. |
| B14 | **Broken** | No share was reissued, sessions were honoured, and later windows were whole. But a killed region's units were lost: in run 22 an hour allowed 54 of 100. |
| B15 | Held | Run 36: 10,000 keys sent 463,753 calls a second, and were revoked in one edit. The last allow was sent 7 ms after its answer. The cluster held few other keys. |
| B16 | Held | Run 36: at 432,665 calls a second, no minute allowed over 500,000, and two allowed exactly that. The links carried 242 kB a second, and 241 at 15,598 calls. |
| B17 | Held for the data, and not checked for the rate | Run 34 held 40M keys, 120,000 tenants and 300,000 rules, with one gate in each region, through 21 faults. Only P2 and some waits of over 50 ms failed. It had some 2,500 calls a second, and not 2M. |
| D1 | Held | As B1. Writes that were synced and then dropped were played only as old disks. |
| D2 | Held in part | Service came back after every node, or every keeper, was killed at once, with every change, session and token. A kill is SIGKILL, so no unsynced write was lost. |
| D3 | Held | Run 19: 40,539 requests, none of them decided before the vouch. |
| D4 | Held | 87,822 edits. 130,929 reads showed only whole edits, and nothing of 1,847 that were rejected. |
| D5 | Held, for minutes | 247,609 tries, and 10,586 reuses of an id. |
| D6 | Held, once upgraded | 217,253 reads. A keeper of this release that was cut off gave none of 820 bills. |
| D7 | Held | 5,282 commands, and 888 imports of 3,000 keys. |
| D8 | Held | As B3. |
| D9 | Held | 12,404,746 answers. None of 10,693 steps back was over 2 s. |
| D10 | Held | 953,963 answers to the Go client, and 399,560 to the TypeScript client. Callers sent forged versions through both middlewares, and no honest call failed for it. |
| D11 | Held at gates | 40 calls with lost tokens and sessions. |
| D12 | Held | As B4. |
| D13 | Held | 3,537 calls, each after a put, a rotation, an import or an undo that might have lifted a revocation. |
| D14 | Held | 13,560,980 decisions after an `Enforce`. |
| D15 | Held | 6,764 windows of 15 s to a day, 139,763 allows with a cost, and 52 windows through restores, rollbacks and vouches. |
| D16 | Held | Every span that begins at one of 86,936 allows. |
| D17 | Held | 5,452,342 allows. Months were not checked. |
| D18 | Held, but for C14 | Costs, and 240,198 answers beside a shadow limit. Two enforced limits held in 36 runs. In the 26 with no gate killed or paused, refusals by one spent nothing of the other, but a vouch cut one short. |
| D19 | Held | As D15, through edits, moves between plans, rotations and upgrades, and 9,676 charges of a large plan that was being reshaped. |
| D20 | **Broken** in windows that began before an upgrade was finished | Run 13 said `limit_reached` at 3,612 of 4,620, and run 41 at 2,041 of 2,688. Otherwise only C14, C18 and C23 lost a raise with no gate killed. |
| D21 | Held for windows | As D15. |
| D22 | **Broken** in windows that began before an upgrade was finished | The older release's bug, and C26. In the runs with no upgrade it held. |
| D23 | Held | 772,625 allows. C22 and Q1 were within this bound. |
| D24 | Held | 8,134 answers in runs 3 and 34, while two operators reshaped a plan of 120,000 tenants again and again, and keepers failed. |
| D25 | **Broken** | C14 and Q18, and C18, C20 and C23, which no longer show. `Retry-After` held in 1,567,175 answers, and 30 spent tenants were told so within 20 s. |
| D26 | Held, but for C14 | Of 855,827 answers of `limit_reached` with no gate killed, only C20 and those after a vouch were early. A keeper's death cost at most 1.4 s of `quota_unavailable`. |
| D27 | Held | `Quota` showed at least what was lost, in 128 windows. A region that lost power took 20 of an idle tenant's 100, 46 of the 85 left in its usual region, and 2% of 20,000. |
| D28 | **Broken**, and no longer seen | C18 and C23. Reruns of those, and of C16 and C17, held. A window that began after a region's death was whole. |
| D29 | Held | 3,327 clients got their units or `limit_reached`. 60 bursts got their fifth, or their half in the usual region, and each retry a second later passed. |
| D30 | Held for nine cells | Run 36: each was at or above its table, over two minutes. The figure for full size was not checked. |
| D31 | Held | 7,332,848 headers of policy, and 1,830,525 of what remains. It was exact in 3,000 answers at one gate. |
| D32 | Held | After a restore, and after a crash 95 s after the last call, when `reopen` brought a window to exactly its limit. |
| D33 | Held | As B6. |
| D34 | Held | 391,979 ended, expired or stolen sessions. |
| D35 | Held | As D34, and 58,938 calls to the gate that had just confirmed the end. |
| D36 | Held | 278 bursts of three times the rate. In run 36 a cluster with a `max_sessions` of 2,000 made 2,003, the excess within the last 2 s, and its first session went on. |
| D37 | Held | As B13 and D42, and 33 calls over a Unix socket. The gate's own proxy was judged only as D43. |
| D38 | Held, on cores that were not full | As B12. In runs 1, 34, 37, 38 and 39, none of 1,708 calls waited over 2 s and 50 ms. |
| D39 | **Broken**, probably by the machine | A call counts as waiting while its gate answers later ones. In those five runs, 34 of 1,302,948 waited 50 ms over their bounds. On full cores up to 8% of a kind did. Costly rules and shedding were not checked. |
| D40 | Held | As B1. In run 39, two keepers whose syncs failed as on a full disk, and four with flipped bits, stopped and said why. |
| D41 | Held | Damaged and old copies, lost pasts, and 480 calls to gates that could write no file, or whose folder was gone. |
| D42 | Held | 659,998 calls against random rules that changed several times a second, each judged by Cedar's own library. A third each went over HTTP, the stream and Envoy's protocol. |
| D43 | Held, once upgraded | Paths, hosts and methods in disguise, through four proxies and both middlewares. Of 375,157 calls that reached the API, the only forbidden ones were 33 of `CONNECT` at a gate of the older release. |
| D44 | Held | 128,119 calls after an expiry, and suspensions as D42. |
| D45 | Held | 17,899 calls, over chains of up to 12 rotations. |
| D46 | Held | 24,068 answers of `Explain`, shadow rules as D42, and 44 runs of `rule test` against a gate's answers. |
| D47 | Held | Statuses and reasons, as B13, and 5,693,038 bodies. |
| D48 | Held | 5,411,589 refusals had an id. 105,286 were explained with the right version, key, rule or limit, and cause. 14,930 altered ids were refused. What an id gives away was not checked. |
| D49 | Held | Two operators raced. 3,877 things were put back exactly, and each of 3,088 refusals had a later change or nothing to undo. So were 24 plans and scopes. |
| D50 | Held | As B1, and 171 records after a restore. The trail's bounds were not checked. |
| D51 | Held | 49,062,383 counts of allowed, denied and limited calls, and 35 bills after a restore, a rollback or a vouch. 174,970 were in their own hours, also in runs that crossed an hour. |
| D52 | Held | 64,368 counts in last bills. |
| D53 | Held, once upgraded | Every bill that succeeded had every call of over a minute ago, but for a killed gate's last 15 s. In run 13 the crash of a keeper of the older release lost some, which D52 excuses. |
| D54 | Held | 136,391 bills, none of which lacked a call that an earlier bill of its keeper had. C25 lacked only calls that had not settled. |
| D55 | Held | In every run all keepers ended with the same bill (450 were compared), and no call that a bill had shown was lost. Retention was not checked. |
| D56 | **Broken**, and since fixed | C24, and C21, which this promise excuses. No day went back in 9,410 reads. |
| D57 | Held | 962,225 calls, and 64,002 through the middleware. Both middlewares answered 503 when they had no gate. |
| D58 | Held | 394,797 calls, and 63,841 through the middleware. |
| D59 | Held | 3,205 keys, and the TypeScript client's edits, as D5. |
| D60 | Held | None of 402,331 calls failed while a gate was healthy, and none was doubled. |
| D61 | Held | Nothing forged was in 375,157 calls that reached the API. The API took every upgrade, and all 327 tunnels that opened were WebSockets. |
| D62 | Held | 15,092 uses of revoked tokens, and 15,490 requests beyond a role. |
| D63 | Held | 19,832 requests. |
| D64 | Held, once upgraded | 60,031 answers, errors and page tokens of 20 methods. |
| D65 | Held | Every file of every node, a backup and the metrics, searched for plain text at the end of each run, and 1,501 batches of spans and logs. |
| D66 | Held | 6,012 strangers. No listener went beyond loopback without `plaintext`. In run 32 every node got a bad certificate and then the good one, seven times, and no check failed for it. |
| D67 | Held in part | Run 23: a thief sent 16,908 made-up messages on a gate's six lanes, and the checks of policy, versions and sessions held. It opened none of the keepers' lanes in 200 tries, and no node took it for a keeper in 1,756. The bounds on what it may do were not measured. |
| D68 | Held | In run 37, none of 367 revocations took 1.5 s during floods and large moves between plans. The flood came from one tenant, so K16 was not tried. |
| D69 | Held | In that run no gate was `stale` in 186,289 calls, no node crashed, and none took 1 GiB. |
| D70 | Held | None of 992,185 calls was `stale` because of another region's fault, nor any over round trips of up to 650 ms. Changes resumed within 1.4 s of a cut of the leader's region. |
| D71 | Held | Every node was ready within a minute of each repair, and none exited. A healed region decided again within 0.6 s. |
| D72 | Held, but for a step of the clock | 424,121 calls after a 200 from `/readyz`. One was `stale`, since its gate's clock stepped 30 s forward between the two, which no gate can foresee. `/livez` missed one request at a gate that was being starved, one at a gate that took 1.2 s to begin listening, and three during an upgrade on full cores. |
| D73 | Held | Run 25 promoted eight standbys, and removed and added five keepers. Others made promotions amid overlapping faults. No session was refused when a keeper died. |
| D74 | Held | Run 35 stepped the clocks of one, two and all regions by up to a month, with and without restarts. The log's time stayed, changes went on, a session lasted, and a day allowed exactly its limit. No leap was confirmed. Run 26 had steps of 0.2 s to 2 h under the full load. |
| D75 | Held for keys, sessions and the trail | Restores under running gates, in runs 14 and 42. |
| D76 | Held, but for the older bugs and C26 | Runs 13, 28 and 41. None of 223,532 calls by the client libraries failed. Nor did any of 33,774 through proxies, but for the first run, which cut their regions off between its steps. Format 6 was not tried. |
| D77 | Held | 3,712 tenants with names such as `000123`, read back. |
| D78 | Held | 329 logs had every line, also through the rotations of run 32. With its log and its collector stuck, a gate answered 60,000 calls, none in over 0.5 s, and counted every line that it dropped. |
