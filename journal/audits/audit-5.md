# The fifth audit: format 8, against the frozen promises

**In 19 runs, with 7,221,414 calls and 520 faults, no acknowledged change, session or settled bill was lost, and no revoked key was allowed after 2 s. Three upgrades from the real bea300c lost nothing.
Limits still lose units after faults, a lowered window can still end above its new limit, and a client with no token still sees versions go back.**
This page is a record. Its author wrote none of the product, and used [`lab/recorder`](../../lab/recorder/main.go) to judge each run against [the promises](promises.md).

Fixes were landing meanwhile, so each run names its commit, and no run is of the last one. Every node was a process of its own. They all shared four cores with the clients, so this page says little about speed.

## What was found

| Id | What happened | Run | At bea300c | Now |
|---|---|---|---|---|
| C1 | An unused bucket of 100, whose burst was put to 101 and back every 20 s, gave 15 and 0 calls after clean deploys. It gave 59 to 80 after slow links, cuts or faults of keepers. One that was not edited stayed full. | 4, 5, 9, 12, 13 | Both buckets lost units. | Open, as [K3](../bugs/k3-q10-surplus.md). |
| C2 | A short window that was lowered and raised while whole regions of gates stopped cleanly ended at 1,530 of 1,534. After cuts and clean stops, another ended at 475 of 487, though that one began before an upgrade was finished. | 4, 19 | Larger losses, as P4. | Open. It looks like [Q2](../bugs/q2-lost-frames.md) or [Q5](../bugs/q5-p4-raises.md), but we did not find the cause. |
| C3 | For 1.5 s Caddy sent checks to the API, some with no key and a forged tenant. | 6 | The config had the same race. | [Fixed](../bugs/c3-caddy-sends-checks-to-the-api.md). It did not show again, but it had shown only once. |
| C4 | During the largest moves between plans that are accepted, with floods of keys, rules and connections, 139 of 181,906 calls were `stale`. The slowest revocation took 1.8 s. | 7 | Not run. | Not settled. Fifteen nodes each had half a second of work, on four cores, which is the case of [K8](../bugs/k8-slow-nodes.md). A later run, after K8's fixes, had none. |
| C5 | The new `key revoke` said nothing for 30 s while every keeper was old. The revocation was saved at once. | 11 | No: a fix caused it. | [Fixed](../bugs/c5-revoke-at-an-older-keeper.md), and run 19 shows that. |
| C6 | After gates were killed, an hour's window that was lowered ended at 125 of 121. | The second run with planted bugs, none of which touched windows | As Q1. | Open, as [Q1](../bugs/q1-lowering.md). |
| C7 | After gates were killed or given old disks, and a raise while another region was cut off, a window said `limit_reached` at 577 of 1,070, and then allowed 65 more calls. | 15 | As P8. | Open. We did not find the cause, and no test shows it. |

**The upgrades.** Each went forward one node at a time, back, and forward again, and then ran `upgrade finish`. Keepers went first in runs 3 and 19, and gates in run 11. Runs 11 and 19 then had cuts and restarts.
Both releases' commands worked at every stage. Until an upgrade is finished, short windows have the older release's bugs: a lowered one ended at over twice its new limit, and a raised one was refused at 1,867 of 2,626.
Windows that are open at the finish keep those faults until they end.

## The runs

| Run | Commit | Flags | Calls | Faults |
|---|---|---|---|---|
| 1 | bc6b9b1 | `-faults mixed -seed 1 -for 150s` | 328,548 | 24 |
| 2 | e7d192c | `-faults disasters -seed 0 -for 150s` | 179,852 | 25 |
| 3 | e7d192c | `-faults upgrade -seed 1 -for 330s` | 863,376 | 45 |
| 4 | 370045b | `-faults deploys -seed 1 -for 180s` | 420,875 | 27 |
| 5 | 93f0795 | `-faults slow -seed 0 -for 170s` | 377,991 | 15 |
| 6 | 24efe94 | `-faults replace -seed 1 -for 130s` | 324,642 | 14 |
| 7 | 24efe94 | `-faults floods -for 90s` | 205,326 | 0 |
| 8 | 22c5329 | `-faults vouch -for 100s` | 269,495 | 6 |
| 9 | 93cb954 | `-faults keepers -seed 2 -for 150s` | 361,947 | 24 |
| 10 | 82b4e31 | `-faults members -keepers 2 -seed 2 -for 130s` | 291,050 | 28 |
| 11 | d28e55a | `-faults upgrade -seed 2 -for 480s` | 1,175,310 | 54 |
| 12 | c0eb773 | `-faults deploys -seed 3 -for 150s` | 378,433 | 27 |
| 13 | 6bb50d1 | `-faults storm -seed 3 -retain 65536 -for 100s` | 215,550 | 85 |
| 14 | dc07c7e | `-faults bills -seed 3 -for 120s` | 257,732 | 11 |
| 15 | 4387cc2 | `-faults copies -seed 3 -for 100s` | 228,436 | 33 |
| 16 | cddd94c | `-faults power -seed 3 -for 100s` | 257,374 | 17 |
| 17 | cddd94c | `-faults reloads -for 40s` | 124,000 | 7 |
| 18 | cddd94c | `-faults disasters -seed 1 -for 120s` | 128,878 | 20 |
| 19 | cddd94c | `-faults upgrade -seed 1 -for 380s` | 832,599 | 58 |

A twentieth run, of `mixed` at 19c7df0, was stopped before it could be judged. Run 1 had only the checks of edits, versions, sessions, windows and bills. `disasters` restores a backup, rolls every disk back, and vouches for a disk that is behind, all under running gates.

## Whether the checks can fail

- **Planted bugs.** One program had ten at once. Two runs caught nine: D16, D27, D36, D45, D56, D62 with D63, D65, D72 and D78. They missed the tenth, a lower least version of TLS, so D66 is not shown to be able to fail.
- **The real bea300c.** It failed D43 through all four proxies, D61 through HAProxy, D77, D22, the unused buckets, and the comparison of gates with keepers after a disaster.
  It did not fail the checks of bills in 70 s of `replace`, though it has U1. So run 6 is weak evidence about that bug.
- **Not shown here:** the checks of D3, D18, D32, D70 and D75, of failed calls in D60 and D76, and the new checks of D54.

Six checks blamed the product for the recorder's own mistakes, and were replaced. A second reader found two of the replacements weaker than their promises: a `/livez` that hung passed, and so did the token of a session whose answer was lost. Both are now checked, and held in one run of `mixed` (seed 21, 70 s, 203,287 checks) after the last change to the product. That run broke only B2 with no header, and B7 by units forfeited after kills. The table below leaves their failures out.

| Run | The mistake | Now |
|---|---|---|
| 2 | It expected a key at every gate at once after it was put. | It waits the 2 s. |
| 3 | It compared limits that its model did not follow. | It compares those that it follows, as before they were added. |
| 3 | Caddy served only the host `127.0.0.1`, so no call reached the API. | It serves every host. |
| 4, 5 | It took `tgs_` within a decision's random id for a token. | It looks for the tokens that were issued. |
| 4 | It took the 503 of `/readyz` for the answer of `/livez`, which had none. | Each request has an event of its own. |
| 11 | It wanted exit status 1 from `upgrade finish` while only gates were new. The command rightly says that there is nothing to do. | It accepts that, and also checks that the format stays. |

## Each promise

*Held* means only that these records did not break it. The figures are sums over all runs that made the check.

| Id | Result | By what record |
|---|---|---|
| B1 | Held | 47,072 acknowledged edits, each found once in every keeper's audit trail. A region that was cut off answered none of 1,749 requests. |
| B2 | **Broken** with no token | P2: 8,988 of 84,333 answers to a client that roams. It held at one gate, and with a token. |
| B3 | Held at gates | 587,530 calls. The TypeScript client was not used across a restore. |
| B4 | Held | 6,663,742 decisions, and 27,112 calls to regions that were cut off. Frozen clocks were not tried. |
| B5 | **Broken** after a lowering | C6, and Q1 until an upgrade is finished (runs 3, 11 and 19). No window passed the highest limit that it had had. |
| B6 | Held | 179,121 uses of live sessions. |
| B7 | **Broken** for limits | C1, C2 and C7. After kills, `limit_reached` was said with room left (runs 1, 15 and 16). Decisions, reads and bills held. |
| B8 | Held | As B1, D6, D37 and D54. Run 6 replaced 14 disks in turn. |
| B9 | **Broken** for limits | Calls got `share_empty` while their limit had room, as in run 4. The profile `none`, which counts that, was not run. Allow and deny held, as D37. |
| B10 | As the other rows | Every check covers every region. |
| B11 | Not checked | The cores were shared. |
| B12 | Not checked | 75,449 of 5,916,607 decisions took 60 ms or more. On these cores that cannot be told from waiting for another region. |
| B13 | Held | 6,214,269 decisions, against an exact model of keys and simple rules. |
| B14 | **Broken** | No share was reissued, and sessions were honoured. But a dead region's units were lost, as in run 16, where an hour ended at 873 of 1,200. |
| B15 | Not checked | Nothing ran at that size. |
| B16 | Not checked | The same. |
| B17 | Not checked | The same. |
| D1 | Held | As B1. Writes that were synced and then dropped were played only as old disks. |
| D2 | Held in part | Run 16 held, and service came back after all five keepers were stopped or killed in runs 2 and 18. A kill is SIGKILL, so no unsynced write was lost. |
| D3 | Held | Run 8: 33,340 requests, none of them decided before the vouch. |
| D4 | Held for versions | 47,072 edits. That an edit is atomic was not checked. |
| D5 | Held, for minutes | 108,770 tries, and 5,784 reuses of an id. |
| D6 | Held | 100,738 reads. A keeper that was cut off gave none of 197 bills. |
| D7 | Held | 3,404 commands, and 511 imports of 3,000 keys. |
| D8 | Held | As B3. |
| D9 | Held | 5,919,600 answers. None of 9,193 steps back was over 2 s. |
| D10 | Held | 527,328 answers to the Go client, and 241,023 to the TypeScript client. Forged versions were not tried. |
| D11 | Held at gates | Runs 2 and 18: 60 calls with lost tokens and sessions. |
| D12 | Held | As B4. |
| D13 | Held in part | Every revoked key, at every gate, at the end of each run. Nothing tried to lift a revocation. |
| D14 | Held | 6,606,632 decisions after an `Enforce`. |
| D15 | Held | 2,525 windows of a minute to an hour, and 39,464 allows with a cost, on windows from a second up. |
| D16 | Held | Every span that begins at one of 43,942 allows. |
| D17 | Held | 2,165,528 allows. Months were not checked. |
| D18 | Held in part | Costs, and 72,279 answers beside a shadow limit, from run 11 on. No call had two enforced limits. |
| D19 | Held | As D15, through edits, moves between plans, rotations and three upgrades. No limit was deleted. |
| D20 | **Broken** | C2. Before an upgrade is finished, P4 and Q5 are as they were. |
| D21 | Held for windows | As D15. |
| D22 | **Broken** until an upgrade is finished | Run 19 allowed call 2,474 under a limit of 1,127. With format 8 from the start, no short window allowed a call over its limit 5 s after an edit. |
| D23 | Held | 246,521 allows. C6 was within this bound. |
| D24 | Held | Four tenants moved from plan to plan, and each answer named the limit at its version. |
| D25 | **Broken** | C2 and C7. `Retry-After` held in 799,722 answers. In run 3, one refusal that raced with a lowering named the version before it. |
| D26 | Held | 337,448 answers of `limit_reached` with no crash, but for that race. The 3 s were not timed. |
| D27 | Held in part | `Quota` showed at least what was lost, in 64 windows. The size of a forfeit was not compared with its bound. |
| D28 | **Broken** | C2. Run 12, with 27 clean stops, lost nothing of any window. |
| D29 | Held for retries | 1,288 clients got their units or `limit_reached`. The sizes of bursts were not checked. |
| D30 | Not checked |  |
| D31 | Held | 3,044,911 headers of policy, and 1,236,886 of what remains. |
| D32 | Held after a restore | Three restores in runs 2 and 18. The bound of 90 s after a crash was not checked. |
| D33 | Held | As B6. |
| D34 | Held | 243,140 ended, expired or stolen sessions. |
| D35 | Held | As D34, and 41,289 calls to the gate that had just confirmed the end. |
| D36 | Held in part | 135 bursts of three times the rate. `max_sessions` was not checked. |
| D37 | Held | As B13, over HTTP and the stream. After restores, rollbacks and vouches, 4,580 answers agreed with the keepers. Envoy's protocol was not used. |
| D38 | Not checked | As B12. |
| D39 | Not checked | As B11. |
| D40 | Held for old and empty disks | As B1. Full and corrupt disks were not checked. |
| D41 | Held for old and lost pasts | Runs 2, 15 and 18. Only a run with planted bugs damaged a gate's copy. |
| D42 | Held for simple rules | As B13. Nothing was compared with Cedar. |
| D43 | Held | Paths, hosts and methods in disguise, through four proxies. Of 172,735 calls that reached the API, the only forbidden ones were C3's, and `CONNECT` at a gate that was not yet upgraded. |
| D44 | Held for suspensions | As D77. Expiry was not checked. |
| D45 | Held | 8,824 calls, over chains of up to 12 rotations. |
| D46 | Held for `Explain` | 11,150 answers. Shadow rules were not checked. |
| D47 | Held in part | Statuses and reasons, as B13. Bodies were not checked. |
| D48 | Not checked |  |
| D49 | Not checked |  |
| D50 | Held | As B1. The trail's bounds, and the trail in a backup, were not checked. |
| D51 | Held | 9,026,165 rows of bills. Only allowed calls were compared. |
| D52 | Held | 11,600 rows of last bills. |
| D53 | Held | The same, with three upgrades. |
| D54 | Held | 59,251 bills, none of which lacked a call that an earlier bill of its keeper had. None was partial unless that was asked for. |
| D55 | Held | In every run all keepers ended with the same bill, the hours added up, and no call that a bill had shown was lost. Retention was not checked. |
| D56 | Held | 4,677 reads after a day had been shown, and 1,552 after 150 s of use. |
| D57 | Held | 516,483 calls. The middleware was not used. |
| D58 | Held | 233,944 calls. The middleware was not used. |
| D59 | Held | 2,117 keys, and the TypeScript client's edits, as D5. |
| D60 | **Broken** in run 6, and since fixed | C3. None of 179,687 calls failed while a gate was healthy. |
| D61 | **Broken** in run 6, and since fixed | C3. Nothing forged passed nginx, HAProxy or a gate's own proxy. No WebSocket was opened. |
| D62 | Held | 8,839 uses of revoked tokens, and 8,004 requests beyond a role. |
| D63 | Held | 10,173 requests, of 26 kinds. |
| D64 | Not checked |  |
| D65 | Held | Every file of every node, a backup and the metrics, searched for plain text at the end of each run. Spans were not checked. |
| D66 | Held in part | 2,922 strangers, and seven rounds of SIGHUP with a bad certificate and a good one (run 17). Listeners beyond loopback were not tried. |
| D67 | Not checked |  |
| D68 | **Broken**, perhaps by the machine | C4. |
| D69 | **Broken**, perhaps by the machine | C4. No node crashed. Memory was not measured. |
| D70 | Held | None of 766,705 calls was `stale` because of another region's fault, and 667 revocations passed that were sent 6 s or more into one. Run 5 slowed the leader, its disk and its links. |
| D71 | Held, but not timed | 692 checks that every node was ready within a minute, and that none had exited. |
| D72 | Held | 253,081 calls after a 200 from `/readyz`. Every clean stop took under 30 s. |
| D73 | Held in part | Run 10 had standbys, and only one promotion. Adding and removing keepers were not checked. |
| D74 | Not checked | The profile `clocks` was not run. |
| D75 | Held for keys and sessions | Three restores under running gates, in runs 2 and 18. |
| D76 | Held, but for the older bugs | Runs 3, 11 and 19. None of 251,424 calls by the client libraries failed, nor of 47,851 through proxies. C5 is fixed. Format 6 was not tried. |
| D77 | Held | 2,129 tenants with names such as `000123`, read back. |
| D78 | Held in part | 152 logs had every line, through rotations and clean stops. Slow sinks were not tried. |
