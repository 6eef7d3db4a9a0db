# The ninth audit: cuts, stalls and upgrades on the last changes

**In 28 runs, with 11,696,883 recorded calls and 1,114 faults, no acknowledged change or session was lost but by a disaster, no revoked key was allowed after 2 s, and no window passed the highest limit that it had had.
We found one new bug, which is open: after most disks have stalled, bills can be refused until a write-off. The known issues still break their promises.**
This page is a record. Its author wrote none of the product, and used [`lab/recorder`](../../lab/recorder/main.go) to judge each run against [the promises](promises.md). It follows [the eighth audit](audit-8.md).

Every node was a process of its own. Up to three clusters usually shared twelve cores, and more during runs 8 to 12, 20 and 21. Runs 19 and 26 had those cores to themselves.
Fixes were landing meanwhile, so each run names its commit. Only runs 27 and 28 came after the fix for U35 was taken out.

## What was found

- **[U35](../bugs/u35-owed-in-a-stall.md) is new.** In run 4, three keepers' disks stalled for 28 s, and every whole bill was refused until the run ended. A build that logged the cause showed it again in one of 38 such stalls.
  Runs 20 to 26 had a fix for it, which was then taken out, since it could make a bill short.
- **[C26](../bugs/c26-lowered-after-a-finish.md) goes further than its row had said.** In run 20, a window that was open at the finish said `limit_reached` two minutes later, at 341 of 452. We did not trace that.
- **[L12](../bugs/l12-hedged-trickle.md) did not show.** In runs 2, 4 and 10, we timed the 890 revocations that were sent within 15 s of one of 50 repairs, and that met no later fault. All were saved, and the slowest took 1.9 s.
- **The last change to buckets overspent none.** A bucket that was never edited was full after cuts, and gave 98 of 100 after all gates had stopped in run 17. One that was edited during faults gave as few as 88, as K3 says.

We matched the other failures to known issues by their circumstances, and did not trace them.

## The runs

| Run | Commit | Flags | Calls | Faults |
|---|---|---|---|---|
| 1 | e2b16f5 | `-faults upgrade -seed 901 -then tangles -for 400s` | 1,191,697 | 129 |
| 2 | e2b16f5 | `-faults cuts -wan harsh -seed 902 -for 150s` | 480,736 | 27 |
| 3 | e2b16f5 | `-faults sweeps -seed 6 -for 230s` | 557,102 | 11 |
| 4 | e2b16f5 | `-faults splits -seed 904 -for 170s` | 535,083 | 42 |
| 5 | e2b16f5 | `-faults slow -seed 905 -for 170s` | 488,945 | 15 |
| 6 | e2b16f5 | `-faults bills -midnight 100s -seed 906 -for 150s` | 494,241 | 21 |
| 7 | e2b16f5 | `-faults sweeps -seed 0 -for 230s` | 553,390 | 19 |
| 8 | e2b16f5 | `-faults tangles -keepers 2 -seed 908 -for 150s` | 406,241 | 98 |
| 9 | e2b16f5 | `-faults upgrade -straight -linger 30s -seed 910 -then blackouts -for 260s` | 676,669 | 63 |
| 10 | e2b16f5 | `-faults cuts -seed 910 -for 150s` | 358,119 | 23 |
| 11 | e2b16f5 | `-faults disks -seed 911 -for 80s` | 226,130 | 14 |
| 12 | e2b16f5 | `-faults storm -keepers 2 -retain 65536 -seed 912 -for 100s` | 228,265 | 53 |
| 13 | e2b16f5 | `-faults replace -seed 913 -for 100s` | 329,238 | 11 |
| 14 | e2b16f5 | `-faults disasters -seed 917 -for 250s` | 351,497 | 44 |
| 15 | e2b16f5 | `-faults snarls -drift -seed 915 -for 120s` | 403,964 | 88 |
| 16 | e2b16f5 | `-faults details` | 24,230 | 13 |
| 17 | e2b16f5 | `-faults blackouts -seed 917 -for 130s` | 428,619 | 80 |
| 18 | e2b16f5 | `-faults far -for 60s` | 220,724 | 20 |
| 19 | e2b16f5 | `-faults crowds` | 49,653 | 0 |
| 20 | 9479ad7 | `-faults upgrade -straight -linger 40s -seed 921 -then tangles -for 280s` | 837,421 | 119 |
| 21 | 9479ad7 | `-faults splits -seed 904 -for 170s` | 556,362 | 42 |
| 22 | 9479ad7 | `-faults mixed -seed 922 -for 120s` | 391,211 | 23 |
| 23 | 9479ad7 | `-faults power -seed 923 -for 100s` | 342,078 | 15 |
| 24 | 9479ad7 | `-faults bills -seed 924 -for 120s` | 401,386 | 27 |
| 25 | 9479ad7 | `-faults outages -gates 1 -seed 925 -tenants 120000 -keys 2000000 -rules 300000 -for 90s` | 308,840 | 19 |
| 26 | 9479ad7 | `-faults floods -for 60s` | 225,154 | 0 |
| 27 | 2325a2a | `-faults snarls -seed 927 -for 100s` | 375,822 | 77 |
| 28 | 2325a2a | `-faults splits -seed 928 -for 70s` | 254,066 | 21 |

The upgrades were from the real bea300c. Run 21 repeats run 4 on the fix that was taken out, and gave every bill.

## The recorder's own checks

We reviewed the two changes that the eighth audit made to the recorder.

- **D76's two checks** are as strict as before without `-linger`. With it they leave out the time from its first fault until the finish. No system could pass them then, since all of a proxy's gates are stopped, and D57, D58 and D60 still apply.
- **A disaster's last calls to a bucket** are now three rounds of its whole burst, over all gates. The bound is unchanged, and one call too many fails it, so by reading it is as strict.
  We tried four times to plant a bug that refills a bucket after a restore. None made the slow bucket allow a call, so that check has not been shown to fail on real nodes.

The recorder made two mistakes, which we left. In run 12 it called the TypeScript middleware in its first 2.3 s, before that answered anything. In run 13 its control for D66 failed just as it wiped a keeper.

## Each promise

*Held* means only that these records did not break it.

| Id | Result | By what record |
|---|---|---|
| B1, B8, D1, D4, D50 | Held | 56,220 acknowledged edits, each found once in every keeper's audit trail. Run 13 replaced every disk in turn. |
| B2 | **Broken** with no token | P2: 7,971 of 87,697 answers to a client that roams. It held at one gate, and with a token. |
| B3, D8, D9, D10, D11 | Held | 660,526 calls with tokens, and 100 with those of lost changes. No step back was over 2 s. |
| B4, D12, D13, D14 | Held | 9,233,212 decisions, and 54,098 calls to regions that were cut off. |
| B5, D22 | **Broken** after a lowering | Q1 in runs 4, 15 and 28, and C26 or C32 in runs 1, 9 and 20. No window allowed more than its new limit more. |
| B6, D33, D34, D35, D36 | Held | 173,895 uses of live sessions, and 235,783 of ended, expired or stolen ones. |
| B7, B9, B14, D25, D28 | **Broken** for limits | Killed gates and regions lost units, and C26, C31, K3 and Q16 showed. In run 20, a keeper's disk was wiped in format 7, and later bills lacked its last calls. Allow and deny held. |
| B10 | As the other rows | Every check covers every region. |
| B11 | **Broken**, probably by the machine | In run 19, 33 of 33,382 calls took 5 ms or more, with a median of 0.4 ms. So did 9 of 21,413 requests for `/livez`, which decide nothing. |
| B12, D38, D39 | **Broken**, probably by the machine | On full cores about a tenth of decisions took 60 ms. In run 18 every round trip took 560 ms or more, and none of 127,269 calls took as long. |
| B13, D37, D42, D44 to D49 | Held | 8,750,419 decisions against an exact model, and 409,136 against Cedar's own library. |
| B15 | Held | Run 19: 10,000 keys sent 415,858 calls a second. The last allow was sent 12 ms after their revocation was acknowledged. |
| B16 | Held | Run 19: at 549,955 calls a second, three minutes each allowed exactly 500,000. The links carried 241 kB a second, and 240 at 17,956 calls. |
| B17 | Not checked | Run 25 had 120,000 tenants and 300,000 rules, but only 2M keys and some 2,500 calls a second. |
| D2, D40, D41 | Held in part | Runs 11, 16 and 23. A kill is SIGKILL, so no unsynced write was lost. |
| D3 | Held in part | A vouch brought service back in run 14. The wait before it was not judged. |
| D5, D6, D7, D59, D77 | Held | 150,983 tries of edits, and 118,399 reads. D5's 24 hours were not checked. |
| D15 to D19, D21, D23, D24 | Held | 4,465 windows, and every span that begins at one of 53,674 allows by a bucket. |
| D20 | **Broken** | C31 in runs 3 and 7, and C26. Every window of those two runs was whole. |
| D26, D27, D29, D31, D32 | Held | Run 16, and 4,864,403 headers. C14 and W18 still break D26, though no check caught them here. |
| D30 | Held for nine cells | Run 19: each was at or above its table. The figure for full size was not checked. |
| D43, D64 | Held, once upgraded | Before that, the gate's proxy passed on `CONNECT`, and errors named a keeper, as in the eighth audit. |
| D51, D52, D54, D56 | Held | 20,591,151 counts, and 70,961 bills. Old history was not played. |
| D53, D55, D71 | **Broken** | U35 in run 4. In every other run that took last bills, all keepers ended with the same bill, whose hours added up to the day. Every node was ready within a minute of each repair. |
| D57, D58, D60, D61 | Held | 840,958 calls by the clients, and 245,384 through proxies and middlewares, but for the mistake in run 12. |
| D62, D63, D65, D66 | Held | 9,106 uses of revoked tokens, and 3,635 strangers. Reloads of certificates were not played. |
| D67 | Not checked | The eighth audit has the last record. |
| D68, D69 | Held in part | Run 26: under floods, none of 369 revocations took 1.5 s, no gate was `stale`, and no node took 1 GiB. Costly rules and K16 were not played. |
| D70, D73 | Held | None of 891,116 calls was `stale` because of another region's fault. Keepers were promoted, but none was added or removed. |
| D72 | Held, but for run 8 | There `/livez` missed 16 of 3,804 requests, on full cores. No ready gate was `stale`. |
| D74 | Not checked | Clocks were only 22 ms wrong. The eighth audit has the last record. |
| D75, D78 | Held | Runs 14 and 16. |
| D76 | **Broken** for limits and bills | C26 and the older build's bugs. No call by a client library, or through nginx, Caddy or HAProxy, failed while nodes were being replaced. Run 1 went forward, back and forward again. Older formats were not tried. |
