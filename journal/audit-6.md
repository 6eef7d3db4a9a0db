# The sixth audit: the promises that the fifth left out

**In 24 runs, with 6,868,898 recorded calls and 488 faults, no acknowledged change, session or settled bill was lost, and no revoked key was allowed after 2 s.
Limits still lose units when gates are killed or stop during a cut, and a client with no token still sees versions go back.**
This page is a record. Its author wrote none of the product, and used [`lab/recorder`](../lab/recorder/main.go) to judge each run against [the promises](promises.md). It follows [the fifth audit](audit-5.md).

Fixes were landing meanwhile, so each run names its commit. Every node was a process of its own, and all shared six cores with the clients. From run 8 on, two clusters often ran at once.

## What was found

| Id | What happened | Run | Now |
|---|---|---|---|
| C9 | After a gate was killed and a short window was lowered, it said `limit_reached` at 2,489 of 2,774. A clean stop of a gate then freed 61 more calls. | 2 | [Fixed with C7](bug-c7-limit-reached-taken-back.md). Run 18 had the same faults, and did not show it. Nor did run 13 show C7. |
| C10 | Every `unavailable` error told a tenant's token the keeper's name and region. | 4, 5 | Fixed in 3c9dcd2. Only the older release's keepers did so afterwards. |
| C11 | With no fault, a slow bucket said `limit_reached`, with a `Retry-After` of 84 s, when 11 of its 100 calls were left. | 1, 6, 10, 15, 16 | Fixed in b5486fd for buckets that take over 10 s to gain a call, and not seen since. Faster ones are a known issue. |
| C12 | One gate of another region was killed, and a window was lowered from 1,200 to 480. It allowed no more calls, and ended at 215. | 12 | Fixed in 58d1fbd. |
| C13 | An unused bucket of 100 that was never edited gave 40, after whole regions of gates had stopped cleanly during cuts. | 20 | Open. |
| C14 | Three disks were emptied, and the leader's intact one was vouched for. No change was lost, but every open window was closed, as a day's at 56 of 200, and unused buckets were empty. | 23 | Open. It is the price of [G1's fix](bug-g1-lost-past.md). |
| Q2 | A region's gates stopped cleanly during a cut, and started again as it healed. Windows that began just then lost that region's fifth, also those of ten minutes. | 13, 20 | [Open](bug-q2-lost-frames.md). |
| K3 | An unused bucket of 100, whose burst went to 101 and back, gave 57 to 79 after slow links, cuts or faults of keepers. After [its fix](bug-k3-q10-surplus.md) it gave 92 after clean deploys. | 4, 10, 15, 16 | Open in part. |
| Q1 | Lowered hours reached 968 and 963 of 960, after kills. A region that returned from a cut allowed one more call on a window that was lowered far below its spending. | 2, 12, 10 | [Open](bug-q1-lowering.md). |
| G1 | After a rollback or a vouch, tokens of lost changes were honoured. | 9 | [Fixed](bug-g1-lost-past.md), as run 17 shows. |

## The runs

| Run | Commit | Flags | Calls | Faults |
|---|---|---|---|---|
| 1 | 4c7a2b4 | `-faults none -for 60s` | 172,330 | 0 |
| 2 | 4c7a2b4 | `-faults mixed -seed 31 -for 150s` | 372,707 | 28 |
| 3 | 4c7a2b4 | `-faults leaps` | 386 | 21 |
| 4 | 82541bd | `-faults slow -seed 4 -for 150s` | 398,414 | 15 |
| 5 | f3ef270 | `-faults thief -for 70s` | 198,643 | 2 |
| 6 | 6a66226 | `-faults far -for 70s` | 187,300 | 20 |
| 7 | a2cc74d | `-faults crowds` | 36,489 | 0 |
| 8 | 0b071cd | `-faults disks -seed 1 -for 100s` | 264,794 | 20 |
| 9 | 0b071cd | `-faults disasters -seed 0 -for 130s` | 133,864 | 25 |
| 10 | 477986c | `-faults exile -seed 1 -for 170s` | 445,991 | 4 |
| 11 | 477986c | `-faults renewals -keepers 2 -seed 1 -for 130s` | 271,580 | 30 |
| 12 | e90e8bb | `-faults gates -seed 5 -for 130s` | 311,906 | 25 |
| 13 | e90e8bb | `-faults copies -seed 3 -for 120s` | 265,350 | 34 |
| 14 | e90e8bb | `-faults upgrade -seed 1 -for 380s` | 875,008 | 58 |
| 15 | 7ab5e61 | `-faults bills -seed 6 -for 130s` | 342,986 | 26 |
| 16 | 58d1fbd | `-faults deploys -seed 6 -for 150s` | 384,411 | 25 |
| 17 | 58d1fbd | `-faults disasters -seed 1 -for 130s` | 142,029 | 25 |
| 18 | ee36321 | `-faults mixed -seed 31 -for 150s` | 363,973 | 28 |
| 19 | ee36321 | `-faults replace -seed 2 -for 100s` | 257,493 | 18 |
| 20 | ee36321 | `-faults partings -seed 1 -for 150s` | 386,664 | 31 |
| 21 | 77279c1 | `-faults floods -for 80s` | 198,833 | 0 |
| 22 | 77279c1 | `-faults slow -seed 4 -for 150s` | 411,144 | 15 |
| 23 | e5eaf2d | `-faults vouch -for 90s` | 202,759 | 6 |
| 24 | 205044c | `-faults power -seed 4 -for 110s` | 243,844 | 32 |

Two more runs were stopped before they could be judged, and two were set up wrongly. The upgrades were from the real bea300c. Each went forward one node at a time, back and forward again, and was then finished.

## Whether the new checks can fail

- **Planted bugs.** Three runs of programs with planted bugs failed the checks of D37 with D42, D38, D39, B12, D44, D47, D48, D49, D64, D66, D67's lanes and its false keeper, and D74's log time, revocations and window.
- **A doctored record** failed those of D4, D18's two limits, D27's bound, D49's reads and refusals, D48's missing id, and the whole bill of D53.
- **Real bugs** failed those of lost tokens and of a bucket's `limit_reached`.
- **Not shown to fail:** the checks of B15, B16, D30, D13, D36's `max_sessions`, D40, D51 after a disaster, D69's memory, D18's refused calls, D67's leases, D70's long round trips, and D74's sessions and changes.

Five checks blamed the product for the recorder's own mistakes, and were replaced. The table below leaves their failures out.

| Run | The mistake | Now |
|---|---|---|
| 2, 10 | It wanted `/livez` of a killed gate a second after the kill, and of a paused one after 100 s. | A gate is excused from the fault until a second after its repair, and no longer. |
| 4 | Its model lacked the keys whose revocations it tries to lift, so it faulted a right answer of `Why`. | The model has them. |
| 5 | Its stranger reached its own thief, who was listening at a dead keeper's address. | It knows that certificate. It also asks for a lane now, and so catches the planted bug that the fifth audit missed. |
| 23, 24 | Its version that would never come was among those that a recovery now skips, and rightly got `version_lost`. | It is above them. |
| 10 | It timed calls to a paused gate. | It leaves out those that waited there. |

## Each promise

*Held* means only that these records did not break it. The figures are sums over all runs that made the check.

| Id | Result | By what record |
|---|---|---|
| B1 | Held | 44,154 acknowledged edits, each found once in every keeper's audit trail (230,945 times). A region that was cut off answered none of 8,653 requests. |
| B2 | **Broken** with no token | P2: 5,478 of 73,786 answers to a client that roams. It held at one gate, and with a token. |
| B3 | Held, since G1's fix | 540,369 calls, and 30 with lost tokens in run 17. |
| B4 | Held | 6,161,982 decisions, and 99,019 calls to regions that were cut off. Frozen clocks were not tried. |
| B5 | **Broken** after a lowering | Q1. No window passed the highest limit that it had had. |
| B6 | Held | 154,612 uses of live sessions. |
| B7 | **Broken** for limits | C13, C14, Q2 and K3, and units that die with a gate. Decisions, reads and bills held. |
| B8 | Held | As B1, D6, D37 and D54. Run 19 replaced nine disks in turn. |
| B9 | **Broken** for limits | With no fault, 245 of 56,920 calls got `share_empty` or another refusal while their limit had room. Allow and deny held, as D37. |
| B10 | As the other rows | Every check covers every region. |
| B11 | **Broken**, probably by the machine | In run 7, 223 of 32,950 calls took 5 ms or more, with a median of 0.39 ms. So did 135 of 21,052 requests for `/livez`, which decide nothing. That is nearly the same share. |
| B12 | Held | In run 6 every round trip between regions took 560 ms or more, and none of 116,494 calls took as long. Units followed the traffic, as D29. |
| B13 | Held | 5,741,812 decisions, against an exact model of keys and simple rules. |
| B14 | **Broken** | No share was reissued, and sessions were honoured. But the units of killed regions were lost, as in run 13, where an hour said `limit_reached` at 618 of 1,200. |
| B15 | Held | Run 7: 10,000 keys sent 250,579 calls a second, and were revoked in one edit. The last allow was sent 17 ms after its answer. The cluster held few other keys. |
| B16 | Held, at 250,734 calls a second | Run 7: two minutes allowed exactly 500,000 each. The links carried 237 kB a second, as they did at 14,567 calls. The cores could not send 400,000. |
| B17 | Not checked | Nothing ran at that size. |
| D1 | Held | As B1. Writes that were synced and then dropped were played only as old disks. |
| D2 | Held in part | Service came back after every node, or every keeper, was killed at once, with every change, session and token. A kill is SIGKILL, so no unsynced write was lost. |
| D3 | Held | Run 23: 33,845 requests, none of them decided before the vouch. |
| D4 | Held | 44,154 edits. 59,999 reads showed only whole edits, and nothing of 953 that were rejected. |
| D5 | Held, for minutes | 110,252 tries, and 5,263 reuses of an id. |
| D6 | Held | 92,111 reads. A keeper that was cut off gave none of 867 bills. |
| D7 | Held | 2,865 commands, and 447 imports of 3,000 keys. |
| D8 | Held | As B3. |
| D9 | Held | 5,481,689 answers. None of 5,699 steps back was over 2 s. |
| D10 | Held | 484,158 answers to the Go client, and 218,622 to the TypeScript client. Forged versions were not tried through them. |
| D11 | Held at gates | 40 calls with lost tokens and sessions. |
| D12 | Held | As B4. |
| D13 | Held | 1,767 calls, each after a put, a rotation, an import or an undo that might have lifted a revocation. |
| D14 | Held | 6,104,869 decisions after an `Enforce`. |
| D15 | Held | 2,584 windows of a minute to an hour, and 68,671 allows with a cost. |
| D16 | Held | Every span that begins at one of 42,387 allows. |
| D17 | Held | 1,972,016 allows. Months were not checked. |
| D18 | Held | Costs, and 126,093 answers beside a shadow limit. Two enforced limits held in 17 runs, and in the 12 with no gate killed or paused, refusals by one spent nothing of the other. C14 cut one of those short. |
| D19 | Held | As D15, through edits, moves between plans, rotations and an upgrade, and as D18, for a limit that was deleted and put back. |
| D20 | **Broken** until an upgrade is finished | Run 14 said `limit_reached` at 1,642 of 2,513, in a window that began before the finish. In format 8, clean deploys lost no raise. |
| D21 | Held for windows | As D15. |
| D22 | **Broken** | Q1, and the older release's bug until an upgrade is finished. In run 14 one allow also raced with a raise, and named the limit before it. |
| D23 | Held | 251,465 allows. |
| D24 | Held | Four tenants moved from plan to plan, and each answer named the limit at its version. |
| D25 | **Broken** | C9 and C11, which are fixed, and Q2. `Retry-After` held in 561,361 answers. |
| D26 | Held, but for C14 | Of 234,882 answers of `limit_reached` with no gate killed, only those after the vouch were early. The 3 s were not timed. |
| D27 | Held in part | `Quota` showed at least what was lost, in 72 windows. Killed gates forfeited no more than the bound in 4. The bound for a gate that dies with its broker was not checked. |
| D28 | **Broken** | Q2, and C12, which is fixed. |
| D29 | Held for retries | 1,461 clients got their units or `limit_reached`. The sizes of bursts were not checked. |
| D30 | Held for nine cells | Run 7: each was within 0.8 of a point of its table, or above it, over two minutes. The figure for full size was not checked. |
| D31 | Held | 2,705,204 headers of policy, and 803,920 of what remains. |
| D32 | Held after a restore | Runs 9 and 17. The bound of 90 s after a crash was not checked. |
| D33 | Held | As B6. |
| D34 | Held | 209,563 ended, expired or stolen sessions. |
| D35 | Held | As D34, and 34,065 calls to the gate that had just confirmed the end. |
| D36 | Held in part | 130 bursts of three times the rate. |
| D37 | Held | As B13 and D42. The gate's own proxy was judged only as D43, and a Unix socket was not used. |
| D38 | Held | As B12. With one cluster on the cores, none of 1,081 calls waited over 2 s and 50 ms. |
| D39 | Held within 50 ms, on cores that were not full | A call counts as waiting while its gate answers later ones. In runs 4, 5 and 6, none of 703,955 waited 50 ms over its bound. With two clusters on the cores up to 2.6% of a kind did, at several gates at once. Costly rules and shedding were not checked. |
| D40 | Held | As B1. In run 8, six keepers whose syncs failed as on a full disk, and two with flipped bits, stopped and said why. |
| D41 | Held | Damaged and old copies, and lost pasts. A gate's full disk was not tried. |
| D42 | Held | 320,859 calls against random rules that changed several times a second, each judged by Cedar's own library. A third each went over HTTP, the stream and Envoy's protocol. |
| D43 | Held, once upgraded | Paths, hosts and methods in disguise, through four proxies. Of 167,416 calls that reached the API, the only forbidden ones were 11 of `CONNECT` at a gate of the older release. |
| D44 | Held | 62,405 calls after an expiry, and suspensions as D42. |
| D45 | Held | 10,298 calls, over chains of up to 12 rotations. |
| D46 | Held | 10,179 answers of `Explain`, and shadow rules as D42. `rule test` was not used. |
| D47 | Held | Statuses and reasons, as B13, and 2,389,933 bodies. |
| D48 | Held | 2,421,903 refusals had an id. 49,215 were explained with the right version, key, rule or limit, and cause. 7,048 altered ids were refused. What an id gives away was not checked. |
| D49 | Held | Two operators raced. 1,858 things were put back exactly, and each of 1,546 refusals had a later change or nothing to undo. Plans and scopes were not undone. |
| D50 | Held | As B1. The trail's bounds, and the trail in a backup, were not checked. |
| D51 | Held | 5,650,211 rows of bills, and 30 bills after a restore, a rollback or a vouch. Only allowed calls were compared. |
| D52 | Held | 10,280 rows of last bills. |
| D53 | Held | Every bill that succeeded had every call of over a minute ago, but for a killed gate's last 15 s, in 3,106,470 rows. Run 10 kept a region cut off and a gate paused for 155 s. |
| D54 | Held | 56,873 bills, none of which lacked a call that an earlier bill of its keeper had. |
| D55 | Held | In every run all keepers ended with the same bill (200 were compared), and no call that a bill had shown was lost. Retention was not checked. |
| D56 | Held | 3,314 reads after a day had been shown. In run 15, whose keepers crashed again and again, a key in steady use was still "not seen" after 150 s, which the promise excuses. |
| D57 | Held | 478,512 calls. The middleware was not used. |
| D58 | Held | 213,009 calls. The middleware was not used. |
| D59 | Held | 1,764 keys, and the TypeScript client's edits, as D5. |
| D60 | Held | None of 175,523 calls failed while a gate was healthy, and none of 175,523 was doubled. |
| D61 | Held | Nothing forged was in 167,416 calls that reached the API. No WebSocket was opened. |
| D62 | Held | 7,908 uses of revoked tokens, and 7,733 requests beyond a role. |
| D63 | Held | 9,782 requests. |
| D64 | **Broken**, and since fixed | C10. Nothing else showed in 33,213 answers, errors and page tokens of 20 methods. |
| D65 | Held | Every file of every node, a backup and the metrics, searched for plain text at the end of each run. Spans were not checked. |
| D66 | Held in part | 2,852 strangers. SIGHUP and listeners beyond loopback were not tried. |
| D67 | Held in part | Run 5: a thief sent 29,060 made-up messages on a gate's six lanes, and the checks of policy, versions and sessions held. It opened none of the keepers' lanes in 252 tries, and no node took it for a keeper in 2,370. The bounds on what it may do were not measured. |
| D68 | **Broken**, perhaps by the machine | In run 21, 19 of 437 revocations took over 1.5 s during floods, and the slowest 2.35 s. A second cluster shared the cores. |
| D69 | As D68 | No gate was `stale` in 177,549 calls, no node crashed, and none took 1 GiB. |
| D70 | Held | None of 1,012,672 calls was `stale` because of another region's fault, nor any over round trips of up to 650 ms. |
| D71 | Held, but not timed | 654 checks that every node was ready within a minute, and that none had exited. |
| D72 | Held | 239,305 calls after a 200 from `/readyz`. |
| D73 | Held in part | Run 11 promoted seven standbys, and removed and added six keepers. The 3 s were not timed. |
| D74 | Held | Run 3 stepped the clocks of one, two and all regions by up to a month, with and without restarts. The log's time stayed, changes went on, a session lasted, and a day allowed exactly its limit. No leap was confirmed. |
| D75 | Held for keys and sessions | Restores under running gates, in runs 9 and 17. |
| D76 | Held, but for the older bugs | Run 14. None of 58,925 calls by the client libraries failed, nor of 11,459 through proxies. Format 6 was not tried. |
| D77 | Held | 1,922 tenants with names such as `000123`, read back. |
| D78 | Held in part | 161 logs had every line, through clean stops. Slow sinks and rotations were not tried. |
