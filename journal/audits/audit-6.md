# The sixth audit: the promises that the fifth left out

**In 35 runs, with 11,057,627 recorded calls and 923 faults, no acknowledged change or session was lost, and no revoked key was allowed after 2 s. A pause of every node could lose some seconds of usage, which is fixed.
Limits still lose units when gates are killed or stop during a cut, and a client with no token still sees versions go back.**
This page is a record. Its author wrote none of the product, and used [`lab/recorder`](../../lab/recorder/main.go) to judge each run against [the promises](promises.md). It follows [the fifth audit](audit-5.md).

Fixes were landing meanwhile, so each run names its commit. Every node was a process of its own, and all shared six cores with the clients. From run 8 on, two clusters often ran at once.

## What was found

| Id | What happened | Run | Now |
|---|---|---|---|
| C15 | After every node was paused, bills lacked up to 5 s of the calls of a gate that had never crashed, and did not say so. A sheet of sums claimed a part that was in an itemized one. | 26, 25 | [Fixed](../bugs/u26-usage-left-open.md). Runs 33 and 32 had the same seeds, and run 30 had 14 such pauses. None showed it. |
| C9 | After a gate was killed and a short window was lowered, it said `limit_reached` at 2,489 of 2,774. A clean stop of a gate then freed 61 more calls. | 2 | [Fixed with C7](../bugs/c7-limit-reached-taken-back.md). Run 18 had the same faults, and did not show it. Nor did run 13 show C7. |
| C10 | Every `unavailable` error told a tenant's token the keeper's name and region. | 4, 5 | [Fixed](../bugs/c10-keepers-name.md). Only the older release's keepers did so afterwards. |
| C11 | With no fault, a slow bucket said `limit_reached`, with a `Retry-After` of 84 s, when 11 of its 100 calls were left. | 1, 6, 10, 15, 16 | [Fixed](../bugs/c11-bucket-called-empty.md), and not seen since. |
| C12 | One gate of another region was killed, and a window was lowered from 1,200 to 480. It allowed no more calls, and ended at 215. | 12 | [Fixed](../bugs/q1-lowering.md). Run 12's seed does not fix its edits, so we played that case alone at 3d9435b. A tenant that called everywhere ended at 418, and one that called one region at 329. After a further fix they ended at 425 and 375, so neither lost more than the dead gate's 105. |
| C13 | An unused bucket of 100 that was never edited gave 40, after whole regions of gates had stopped cleanly during cuts. | 20, 27 | [Fixed](../bugs/c13-bucket-stop-in-a-cut.md). It was full in run 34, which had the same seed. |
| C14 | Three disks were emptied, and the leader's intact one was vouched for. No change was lost, but every open window was closed, as a day's at 56 of 200, and unused buckets were empty. | 23 | [Open](../bugs/c14-vouch-closes-windows.md). It is the price of G1's fix. |
| C16 | A window of 30 minutes was lowered from 1,200 to 600 while a region was cut off and its gates were stopping cleanly. Half a minute later it said `limit_reached` at 506. No gate was killed. | 34 | [Open](../bugs/c16-listed-after-its-farewell.md). A test now shows a likely cause. |
| C17 | After 144 faults of keepers and links, with no gate harmed, a raised window of 30 minutes said `limit_reached` at 3,315 of 3,344. | 35 | [Open](../bugs/c17-draw-missed-by-a-snapshot.md). A test now shows a likely cause. |
| Q2 | A region's gates stopped cleanly during a cut, and started again as it healed. Windows that began just then lost that region's fifth, also those of ten minutes. | 13, 20 | [Open](../bugs/q2-lost-frames.md). Run 34, with the same faults, still lost up to 7 units of one minute's windows. |
| K3 | An unused bucket of 100, whose burst went to 101 and back, gave 57 to 79 after slow links, cuts or faults of keepers. After [its fix](../bugs/k3-q10-surplus.md) it gave 92 to 98 after deploys, pauses or wrong clocks. | 4, 10, 15, 16, 30, 31, 34 | Open in part. |
| Q1 | Lowered hours reached 968 and 963 of 960, after kills. A region that returned from a cut allowed one more call on a window that was lowered far below its spending. | 2, 12, 10 | [Open](../bugs/q1-lowering.md). |
| G1 | After a rollback or a vouch, tokens of lost changes were honoured. | 9 | [Fixed](../bugs/g1-lost-past.md), as run 17 shows. |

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
| 25 | 0a72402 | `-faults upgrade -seed 2 -for 400s -then power` | 866,001 | 57 |
| 26 | 0a72402 | `-faults power -seed 5 -for 130s` | 274,460 | 30 |
| 27 | 93d641c | `-faults partings -seed 1 -for 150s` | 373,102 | 31 |
| 28 | 93d641c | `-faults crowds` | 50,077 | 0 |
| 29 | 3c09629 | `-faults floods -for 80s` | 212,620 | 0 |
| 30 | 3c09629 | `-faults naps -seed 1 -for 110s` | 225,942 | 14 |
| 31 | 3c09629 | `-faults clocks -seed 2 -for 110s` | 288,863 | 35 |
| 32 | 5af6975 | `-faults upgrade -seed 2 -for 400s -then power` | 928,187 | 62 |
| 33 | 5af6975 | `-faults power -seed 5 -for 130s` | 301,177 | 31 |
| 34 | bc1fb94 | `-faults partings -seed 1 -for 150s` | 398,567 | 31 |
| 35 | 3d1a434 | `-faults storm -keepers 2 -seed 4 -retain 65536 -for 100s` | 269,733 | 144 |

Two more runs were stopped before they could be judged, and two were set up wrongly. The upgrades were from the real bea300c. Each went forward one node at a time, back and forward again, and was then finished.

## Whether the new checks can fail

- **Planted bugs.** Four runs of programs with planted bugs failed the checks of B15, B16's windows, D30, D37 with D42, D38, D39, B12, D44, D47, D48, D49, D64, D66, D67's lanes and its false keeper, and D74's log time, revocations and window.
- **A doctored record** failed those of D4, D18's two limits, D27's bound, D49's reads and refusals, D48's missing id, and the whole bill of D53.
- **Real bugs** failed those of lost tokens, of whole bills and of a bucket's `limit_reached`.
- **Not shown to fail:** the checks of B16's traffic, D13, D36's `max_sessions`, D40, D51 after a disaster, D69's memory, D18's refused calls, D67's leases, D70's long round trips, and D74's sessions and changes.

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
| B1 | Held | 71,512 acknowledged edits, each found once in every keeper's audit trail (375,120 times). A region that was cut off answered none of 12,437 requests. |
| B2 | **Broken** with no token | P2: 9,137 of 115,913 answers to a client that roams. It held at one gate, and with a token. |
| B3 | Held, since G1's fix | 850,738 calls, and 30 with lost tokens in run 17. |
| B4 | Held | 9,757,264 decisions, and 147,930 calls to regions that were cut off. Frozen clocks were not tried. |
| B5 | **Broken** after a lowering | Q1. No window passed the highest limit that it had had. |
| B6 | Held | 244,255 uses of live sessions. |
| B7 | **Broken** for limits | C14, C16, C17, Q2 and K3, and units that die with a gate. C11, C13 and C15 broke it too, and are fixed. Decisions and reads held. |
| B8 | Held | As B1, D6, D37 and D54. Run 19 replaced nine disks in turn. |
| B9 | **Broken** for limits | With no fault, 245 of 56,920 calls got `share_empty` or another refusal while their limit had room. Allow and deny held, as D37. |
| B10 | As the other rows | Every check covers every region. |
| B11 | **Broken**, probably by the machine | In run 7, 223 of 32,950 calls took 5 ms or more, with a median of 0.39 ms. So did 135 of 21,052 requests for `/livez`, which decide nothing. That is nearly the same share. In run 28 both were 0.1%. |
| B12 | Held | In run 6 every round trip between regions took 560 ms or more, and none of 116,494 calls took as long. Units followed the traffic, as D29. |
| B13 | Held | 9,092,171 decisions, against an exact model of keys and simple rules. |
| B14 | **Broken** | No share was reissued, and sessions were honoured. But the units of killed regions were lost, as in run 13, where an hour said `limit_reached` at 618 of 1,200. |
| B15 | Held | Run 7: 10,000 keys sent 250,579 calls a second, and were revoked in one edit. The last allow was sent 17 ms after its answer. The cluster held few other keys. |
| B16 | Held, at 250,734 calls a second | Run 7: two minutes allowed exactly 500,000 each. The links carried 237 kB a second, as they did at 14,567 calls. The cores could not send 400,000. |
| B17 | Not checked | Nothing ran at that size. |
| D1 | Held | As B1. Writes that were synced and then dropped were played only as old disks. |
| D2 | Held in part | Service came back after every node, or every keeper, was killed at once, with every change, session and token. A kill is SIGKILL, so no unsynced write was lost. |
| D3 | Held | Run 23: 33,845 requests, none of them decided before the vouch. |
| D4 | Held | 71,512 edits. 100,212 reads showed only whole edits, and nothing of 1,576 that were rejected. |
| D5 | Held, for minutes | 203,662 tries, and 8,641 reuses of an id. |
| D6 | Held | 152,250 reads. A keeper that was cut off gave none of 1,224 bills. |
| D7 | Held | 4,545 commands, and 729 imports of 3,000 keys. |
| D8 | Held | As B3. |
| D9 | Held | 8,680,782 answers. None of 9,522 steps back was over 2 s. |
| D10 | Held | 763,118 answers to the Go client, and 349,134 to the TypeScript client. Forged versions were not tried through them. |
| D11 | Held at gates | 40 calls with lost tokens and sessions. |
| D12 | Held | As B4. |
| D13 | Held | 2,934 calls, each after a put, a rotation, an import or an undo that might have lifted a revocation. |
| D14 | Held | 9,675,039 decisions after an `Enforce`. |
| D15 | Held | 4,044 windows of a minute to an hour, and 109,666 allows with a cost. |
| D16 | Held | Every span that begins at one of 66,975 allows. |
| D17 | Held | 3,194,948 allows. Months were not checked. |
| D18 | Held | Costs, and 200,408 answers beside a shadow limit. Two enforced limits held in 27 runs, and in the 16 with no gate killed or paused, refusals by one spent nothing of the other. C14 cut one of those short. |
| D19 | Held | As D15, through edits, moves between plans, rotations and three upgrades, and as D18, for a limit that was deleted and put back. |
| D20 | **Broken** until an upgrade is finished | Run 14 said `limit_reached` at 1,642 of 2,513, in a window that began before the finish. In format 8, clean deploys lost no raise, but see Q2 for stops during cuts. |
| D21 | Held for windows | As D15. |
| D22 | **Broken** | Q1, and the older release's bug until an upgrade is finished. In run 14 one allow also raced with a raise, and named the limit before it. |
| D23 | Held | 381,598 allows. |
| D24 | Held | Four tenants moved from plan to plan, and each answer named the limit at its version. |
| D25 | **Broken** | C14, C16, C17 and Q2, and C9 and C11, which are fixed. `Retry-After` held in 946,902 answers. |
| D26 | Held, but for C14 | Of 387,988 answers of `limit_reached` with no gate killed, only those after the vouch were early. The 3 s were not timed. |
| D27 | Held in part | `Quota` showed at least what was lost, in 112 windows. Killed gates forfeited no more than the bound in 4. The bound for a gate that dies with its broker was not checked. |
| D28 | **Broken** | Q2, C16 and C17, and C12, which is fixed. |
| D29 | Held for retries | 2,231 clients got their units or `limit_reached`. The sizes of bursts were not checked. |
| D30 | Held for nine cells | Run 7: each was within 0.8 of a point of its table, or above it, over two minutes. The figure for full size was not checked. |
| D31 | Held | 4,389,586 headers of policy, and 1,369,840 of what remains. |
| D32 | Held after a restore | Runs 9 and 17. The bound of 90 s after a crash was not checked. |
| D33 | Held | As B6. |
| D34 | Held | 330,145 ended, expired or stolen sessions. |
| D35 | Held | As D34, and 53,848 calls to the gate that had just confirmed the end. |
| D36 | Held | 218 bursts of three times the rate. In run 28 a cluster with a `max_sessions` of 2,000 made 2,004, the excess within the last 2 s, and its first session went on. |
| D37 | Held | As B13 and D42. The gate's own proxy was judged only as D43, and a Unix socket was not used. |
| D38 | Held | As B12. With one cluster on the cores, none of 1,364 calls waited over 2 s and 50 ms. |
| D39 | Held within 50 ms, on cores that were not full | A call counts as waiting while its gate answers later ones. In runs 4, 5, 6 and 29, none of 895,012 waited 50 ms over its bound. With two clusters on the cores up to 2.6% of a kind did, at several gates at once. Costly rules and shedding were not checked. |
| D40 | Held | As B1. In run 8, six keepers whose syncs failed as on a full disk, and two with flipped bits, stopped and said why. |
| D41 | Held | Damaged and old copies, and lost pasts. A gate's full disk was not tried. |
| D42 | Held | 526,269 calls against random rules that changed several times a second, each judged by Cedar's own library. A third each went over HTTP, the stream and Envoy's protocol. |
| D43 | Held, once upgraded | Paths, hosts and methods in disguise, through four proxies. Of 263,874 calls that reached the API, the only forbidden ones were 24 of `CONNECT` at a gate of the older release. |
| D44 | Held | 98,495 calls after an expiry, and suspensions as D42. |
| D45 | Held | 15,459 calls, over chains of up to 12 rotations. |
| D46 | Held | 16,944 answers of `Explain`, and shadow rules as D42. `rule test` was not used. |
| D47 | Held | Statuses and reasons, as B13, and 4,000,214 bodies. |
| D48 | Held | 3,965,187 refusals had an id. 81,017 were explained with the right version, key, rule or limit, and cause. 11,657 altered ids were refused. What an id gives away was not checked. |
| D49 | Held | Two operators raced. 3,106 things were put back exactly, and each of 2,483 refusals had a later change or nothing to undo. Plans and scopes were not undone. |
| D50 | Held | As B1. The trail's bounds, and the trail in a backup, were not checked. |
| D51 | Held | 10,371,382 rows of bills, and 30 bills after a restore, a rollback or a vouch. Only allowed calls were compared. |
| D52 | Held | 17,322 rows of last bills. Keepers crashed within 45 s of what C15 lost, which this promise excuses. |
| D53 | **Broken**, and since fixed | C15. Otherwise every bill that succeeded had every call of over a minute ago, but for a killed gate's last 15 s, in 6,408,537 rows. Run 10 kept a region cut off and a gate paused for 155 s. |
| D54 | Held | 93,205 bills, none of which lacked a call that an earlier bill of its keeper had. |
| D55 | Held | In every run all keepers ended with the same bill (310 were compared), and no call that a bill had shown was lost. Retention was not checked. |
| D56 | Held | 5,169 reads after a day had been shown. In run 15, whose keepers crashed again and again, a key in steady use was still "not seen" after 150 s, which the promise excuses. |
| D57 | Held | 785,994 calls. The middleware was not used. |
| D58 | Held | 346,770 calls. The middleware was not used. |
| D59 | Held | 2,825 keys, and the TypeScript client's edits, as D5. |
| D60 | Held | None of 289,382 calls failed while a gate was healthy, and none of 289,382 was doubled. |
| D61 | Held | Nothing forged was in 263,874 calls that reached the API. No WebSocket was opened. |
| D62 | Held | 12,784 uses of revoked tokens, and 12,734 requests beyond a role. |
| D63 | Held | 15,971 requests. |
| D64 | **Broken**, and since fixed | C10. Nothing else showed in 55,667 answers, errors and page tokens of 20 methods. |
| D65 | Held | Every file of every node, a backup and the metrics, searched for plain text at the end of each run. Spans were not checked. |
| D66 | Held in part | 4,766 strangers. SIGHUP and listeners beyond loopback were not tried. |
| D67 | Held in part | Run 5: a thief sent 29,060 made-up messages on a gate's six lanes, and the checks of policy, versions and sessions held. It opened none of the keepers' lanes in 252 tries, and no node took it for a keeper in 2,370. The bounds on what it may do were not measured. |
| D68 | Held, on cores that were not full | In run 29, none of 440 revocations took 1.5 s during floods and large moves between plans. In run 21, while a second cluster shared the cores, 19 of 437 did, and the slowest took 2.35 s. |
| D69 | As D68 | No gate was `stale` in 367,983 calls, no node crashed, and none took 1 GiB. |
| D70 | Held | None of 1,190,699 calls was `stale` because of another region's fault, nor any over round trips of up to 650 ms. |
| D71 | Held, but not timed | 1,072 checks that every node was ready within a minute, and that none had exited. |
| D72 | Held | 371,298 calls after a 200 from `/readyz`. In run 26, `/livez` missed three requests at a gate that took 1.4 s to begin listening, when 15 nodes started at once. |
| D73 | Held in part | Run 11 promoted seven standbys, and removed and added six keepers. Run 35 made 56 promotions while keepers failed. The 3 s were not timed. |
| D74 | Held | Run 3 stepped the clocks of one, two and all regions by up to a month, with and without restarts. The log's time stayed, changes went on, a session lasted, and a day allowed exactly its limit. No leap was confirmed. Run 31 had steps of 0.2 s to 2 h under the full load. |
| D75 | Held for keys and sessions | Restores under running gates, in runs 9 and 17. |
| D76 | Held, but for the older bugs | Runs 14, 25 and 32. The last two went on to power cuts. None of 175,659 calls by the client libraries failed, nor of 33,769 through proxies. Format 6 was not tried. |
| D77 | Held | 3,050 tenants with names such as `000123`, read back. |
| D78 | Held in part | 237 logs had every line, through clean stops. Slow sinks and rotations were not tried. |
