# The record of format 11

**On bd83794c no bound was passed, no change or settlement was lost, no credit was made, and no call was wrongly allowed or denied.**
Some 429s had the wrong reason, a slow bucket refused calls that it had room for, faults forfeited more than one check allows, and calls were slow on crowded cores. [Each is below](#what-broke).

The record was made by a model that wrote none of the product. It has 19 runs on real processes in five regions, with 642 faults and over 3 million calls.
Three clusters at once shared nine cores of a busy machine, at 1,000 to 3,000 calls a second each. So it says nothing of the full rate, and little of latency.
A twentieth run, `cuts` with seed 7307, had those cores alone. It broke only as 3 below, by two slow calls and by known issues, and is not in the counts.

| `-faults`, and `-amid` | Seeds | What happens |
|---|---|---|
| `accounts`: `takeovers,rifts`; `harmless`; `losses,takeovers` with fronts; `takeovers,rifts,harmless` on the harsh network, with clocks 22 ms off, over a month's end; `takeovers,losses` with one gate | 7101 to 7104, 7107 | Limits are edited while banks are killed, paused, starved, severed or put on old disks. |
| `settlements`: `rifts,pause-bank`; `takeovers`; `harmless` with fronts; `losses` | 7201, 7202, 7204, 7205 | The same, with tickets. A third of the tenants call through the gate's proxy. |
| `restores` | 7203 | Three restores with `replay`, amid open tickets, lost grants and cancellations. Gates are stopped, killed, or left running. |
| `histories` twice, `retirements` | 7105, 7206, 7106 | Random edits of every field amid restarts; regions retire. |
| `mixed`, `disasters`, `power`, `cuts`, `storm`, `members` | 7301 to 7306 | Keys, rules, sessions, bills, clients and proxies, under faults of keepers, gates and links |

```sh
go run ./lab/recorder -faults settlements -amid rifts,pause-bank -gates 3 -lanes 34 -for 130s -seed 7201 -out /tmp/record.jsonl
```

## Each promise

`B` rows are the brief's, and `D` rows the manual's, as [numbered before](promises-of-format-10.md). A count is of the row's main check.

| Promise | Result | Cases |
|---|---|---|
| B1, B8: saved, and caught up | Held | 51,660 edits in trails; 130,866 answers after a return |
| B2, D9, D10: forward, with a token or at one gate | Held | 125,596; 1,330,952 |
| B2: with no token, changing gates | **Broke 865 times,** a known issue. No step was over 2 s. | 137,015 |
| B3, D14: tokens and `Enforce` | Held | 100,269; 1,404,184 |
| B4, B10: every change holds in 2 s, and a cut region decides nothing | Held | 2,261,011; 14,237 |
| B5, D15, D22, D23: windows, months and lowerings, also through restores and retirements | Held | 7,896 sets of allows; 574,176 allows |
| D16: buckets | Held | 39,189 |
| Subjects' bounds, and `share_empty` only for a lost bank | Held | 37,627; 15,459 |
| Held units, less refunds, fit a window, balance, parent or global subject; a bucket | Held | 140,112; 13,568 |
| An excess refuses later calls | Held | 6,363 |
| Open calls stay within their limit, and `too_many_open` is true | Held | 39,744; 20,742 |
| A ticket gets 204 unless its region lost every backup; a damaged one 400; elsewhere a retry | Held | 168,031; 3,196; 2,614 |
| A bill has each settlement once, by the gate's proxy too, which shows nobody a ticket | Held | 1,066 bills; 52,149 calls |
| After a restore a balance is withheld, old ids add nothing, a new grant can be spent, and `reopen` gives back once | Held | 36 balances |
| After a restore old tickets get 400, and places stay taken | Held | 598; 15 |
| B6: sessions | Held | 70,349 |
| B13, D31, D37: the same answer, and its limits' headers | Held | 2,431,427; 764,855 |
| D4 to D7, D48, D49, D51 to D56: edits, reads, `why`, undo and bills | Held | Over 3 million |
| D57 to D66: both clients, both middlewares, four proxies, roles and secrets | Held | Over 300,000 |
| B14: a client that retries gets its units or `limit_reached` in 25 s | Held for windows and balances. **Broke** for slow buckets (3). | 3,324; 15 |
| B7, D25: `limit_reached` is not early with no crash, nor taken back | **Broke** in three windows (1), and once for a subject (4) | 123,018 answers; 1,611 |
| B7: nor early after a crash | **Broke 13,560 times,** since forfeited units count as spent. The manual says so. | 20,024 |
| D27: a crash forfeits no more than is stated | **Broke 7 times** by the checks, and never by the manual's words (2) | 1,772 |
| D70 to D72: all mends, no node exits, and no bank is replaced without a fault | Held, but 2 of 5,152 probes of `/livez` had no answer in 1 s. | 687 repairs; 287 tenures |
| B11, B12, D38, D39: how long a call takes | **Broke:** 6.3% took 60 ms or more. In the run alone 2 of 332,699 did, and every check of waits held. | 1,326,138 |
| B9, B15 to B17; upgrades, clocks beyond the tolerance, stolen keys, Traefik, a real Envoy | Not checked | |
| Under faults: gates that pay for busy subjects, settling by a middleware or another proxy, and a lowering within a window that has holds | Not checked | |

## What broke

1. **`limit_reached` came early, with no crash or takeover.** Amid cuts between regions it came at 280 of 300 with a cost of 7, just after six calls had got 503, and at 3,411 of 3,435 on a limit that had been raised. With clocks apart it came at 72 of 73, after a lowering. None is traced, and none came in the run alone. Our guess for the first two is that a 503 stayed charged.
2. **A gate keeps a tenant's units after its calls have stopped.** The check allows only for the last 10 s before a crash, and broke four times, by up to 211 credits of 1,500. Each tenant had called one region, where a gate was killed 17 to 28 s after its last call. The amounts are within 10 s of its calls, and the manual now says that they stay at risk. The check is unchanged.
   The other three are the check's own: with one gate, killing the bank and the keeper takes every backup, and it did not know that.
3. **A slow bucket's units are hard to get for a caller that roams.** With no gate killed, a full bucket of 100 gave 90 to 98 in 25 s to a caller that chose a gate at random for each call, in 7 cases of 8. **In the run alone it gave only 20,** after cuts and edits. Such a caller still got `share_empty`, and not `limit_reached`, in 8 of 15. Not traced.
4. **A global subject was allowed one call after `limit_reached`.** Another of its calls had just got 503, which is a known issue.

## Found before that commit

25 earlier runs, from afa4f137 on, found these.

| What a client saw | Outcome |
|---|---|
| After a restore and `limit reopen`, a caller in one region got 420 of 2,100 credits, and then `limit_reached`. It came in 16 balances of 24, and had been taken for one rare seed. | Fixed in 42222470 |
| `RateLimit-Policy` counted a withheld grant in a balance. | Fixed with that |
| 9 of 148,643 allows named the limit of the version before their own. | Fixed in 63931c54 |
| After a restore, a new grant first pays for one that `replay` has cancelled. | The manual says so. |
| One answer of 548 was cut short behind Caddy 2.6, and looked whole. | Not traced. None of 1,924 did so above. |

## The second reading

No `B` row has weakened. We read the judges' changes in e352ed93..e73d2632, those by the author of [the last reading](judges-with-settlement.md), and those in afa4f137..bd83794c.

| Where | The change | Verdict |
|---|---|---|
| `lab/banksim`, e352ed93..e73d2632 | A restore forgot all that subjects had taken from buckets. | **Wider than its cause, and strict again:** only after a higher burst, and earlier calls are judged first. |
| The same | A new subject need not have its limit once its region has a new line. | Wider than its comment. Without it 5 seeds of 400 fail. In the one that we traced, a retired region had returned. Left as it is. |
| The same | A drain might lose two units. | Deleted in 8d193ae7 |
| `e2e` and `lab/saved`, the same range | Ordinary calls get one try, and there are new cases. | Stricter |
| `lab/verify`, fc0f9d95 | Settlement is judged. Any fault excuses a 410, a tenant with holds has its units judged only in the last bill, and most 429s of calls with holds are not judged. | Older limits are judged as before. The recorder is strict about a 410. |
| `lab/recorder`, 25a12425; `lab/banksim`, d2775aa1, fc4f2e24, 32ce577b | The highest estimate is billed, a crashed bank's subject may keep `share_empty`, excesses count by window, and two drains call differently. | As the manual says, or stricter |
| `majority.yaml`, 936e84fe | It lasts 110 s, and not 100, since stopping every node takes up to 9.6 s. | The faults and the bar are the same. It no longer implies a stop and a start within 12 s. |
| `lab/banksim`, afa4f137..bd83794c | The operator waits for a retirement to be saved, a stale patch is replaced, and rules have more witnesses. | As strict |
| `e2e/lostpast_test.go`, 2623feaa | The test waits for every region before it makes a limit. | The assertion is the same. It no longer meets a limit that is made while regions return, whose first `share_empty` is a known issue. |
| `lab/recorder`, 4aa8b128, by us | A limit that is put back is an edit of its last terms, and so has 5 s. The product had done that since 13fba340, so the test of random histories could fail by chance. | **Looser,** as the manual is. Another reader has checked it. |
| `lab/recorder`, 5db75503 and 5db1a3b0, by us | Our new check of `reopen` first allowed for nothing unreported, and failed by up to 40 units of 2,600. It now allows 1% for each region. | As the runbook says. The same reader has checked it. |
