# Limits of tests that had been loosened after a failure

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Three are restored, and one was wrong.** Loosened tests had hidden two small faults. V1 is open, and V2 is fixed.

**Found by** the outside readers of bea300c, who listed the loosened limits. V1 and V2 showed when we restored them.

| Commits | What was loosened | Now |
|---|---|---|
| 76db88a | `TestAlone_NoEditsCostALeaseOrDelayARevocation` gave a revocation 2 s to reach the gate, and any time to be saved. | Restored to 1 s for each. That is a promise (D68), and no mere speed. A second reader measured 353 ms on 16 cores, at most 444 ms in four runs on three, and 0.6 to 1.3 s when other tests filled those three. |
| 4addd97, 7b58ab0 | `p99.9 < 5ms` followed the machine's floor, and `first_time` was judged only when warm. | Restored in every scenario that had them, for the whole run. `plans` keeps its warm bars too. It misses both of the old ones, as the README's table shows. |
| 4ee47eb, 8db4ba1 | Two cells of the precision table could be 0.2 of a point under their bars. | Both have their bars again, and meet them. One was V2. |
| 9f19d09, 838e152 | A killed region may forfeit 200 units of 1,000, where it was 30, and a killed gate 70 of 700, where it was 10. | The old limits were wrong. |

**Why they were wrong.** They belong to a design that refused honest bursts. We promise that a region allows a fifth of a small limit at once, with no wait for another region (D29). Take two runs in which that region then dies.
In one it has just allowed that fifth, and in the other nothing. The other regions have heard the same in both, so to keep the bound they must withhold the fifth in both. The region's own disk cannot settle it, since a disk may be an old copy.
A gate's tenth is the same case with ten gates. For a daily limit, whose broker outlives the gate, `TestQuota` allows no loss at all.

## V1: a stall of the log can cost much of a short limit

**Open.** If the log stands still between the announcement of new weights and their seal, each gate has only the lower of its old and new parts, since it cannot know which holds elsewhere.
A flooded tenant got 39 of 60 a second until the log moved. That happened in two seeds of 30. A tenant whose calls had just moved to one region got 6 of 30, which is that region's old part.

**The log alone cannot fix it.** Some entry is the first to give a gate its higher part of every later window, and any entry can be slow to reach the others. So before it they must already go by their lower parts, for as long as the log stands still.

**The first attempt.** Each proof carried the seal that its keeper would write, and a gate with such a proof took its new part of windows from 2 s after the announced time. That was for weights only, on windows of up to 10 s.
The real seal may name a later time, so gates that had it kept to the lower part between those two times. We wired this into the simulation only, and stalled the disks for 15 s under a tenant that makes 40 calls a second.

| Mean of 12 seeds | As it is | With the attempt |
|---|---|---|
| Calls allowed in the tenth second of a stall that caught the change | 26.5 | 39.3 |
| Calls allowed in the 7 s after a stall, if the change was asked for during it | 274 | 250 |

It passed the test below, and 200 seeds of the plot `quota` overspent nothing. But it moves the loss to every change that is asked for during a stall, and a stall lasts far longer than the moment in which it can catch a change. It does nothing for buckets or rosters.

**The second attempt** added three rules to that, again in the simulation only.

1. A gate goes ahead only if its proof's seal is before the early time.
2. A real seal carries the horizon that a majority gave while it lacked the announcement. If that is past the early time, no gate went ahead, and the old parts hold until the seal's time.
3. A gate whose announcement is not yet confirmed keeps its old part, up to [the horizon of a gate that lacks it](k18-keeper-ahead.md).

| Calls allowed in 22 s, over 12 seeds, if the stall begins | As it is | With rules 1 and 2 | With all three |
|---|---|---|---|
| As the announcement is first applied | 7,451 | 7,451 | 10,365 |
| 100 ms later | 7,784 | 9,860 | 10,069 |
| 300 ms later | 8,552 | 10,203 | 10,203 |
| Before the change is asked for | 10,530 | 10,530 | 10,601 |

So that does cure new weights on windows of up to 10 s, and 300 seeds of the simulation's plots overspent nothing. It does nothing for rosters, buckets or longer windows, or when the voters that are up are evenly split over the announcement.
**We did not keep it.** It adds two ways for a gate to take its higher part without a seal, which is the rule that the bound on every short window rests on, and the adversaries have no model of either.
What it saves is some refusals, during a stall of over 4 s, of the few tenants whose weights changed in the half second before it.

Commit 4387cc2 had excused this in `TestNoWindowIsDealtTwiceAfterAStallACrashAndAStepBack`, which made that test weaker in two ways. The case had no bar, and a change that was never sealed would have excused every seed.
The test now fails unless the change was announced in the last second before the stall. `TestAStallCostsNothingThoughItCatchesAChangeOfShares` aims a stall at such a change, has the old bar of 80%, and is expected to fail.
A second reader found that it could never have passed: it asked for 48 calls of a tenant that makes about 40. Its limit is now 30, and it waits until the change is confirmed, since a real gate sees it no sooner.

## V2: one cell of the precision table missed its bar

**Fixed.** Tenants with 10 calls a second, who send 15 evenly to all regions, got 89.93% of what a central counter allows, against 90. A call at a window's edge once slept until the edge had passed, and [is now refused](../superseded/loans.md).

No constant of `tuning.Params` helped: 24 changes of about a third gave 89.75 to 89.99. The lever was noise. Each region's rate rests on some tens of calls, so units went to the region that had been lucky, and true rates would give 90.5.
On a short window, a holder now pulls the regions' rates towards their mean, as far as chance explains how they differ (`Market.smooth`). The cell gets 90.30, and the mean of eight samples rose from 89.94 to 90.22.
`TestTenCallsASecondThatAreOverTheLimitEverywhereMeetTheirBar` fails without it, and the table excuses no cell any more. We have not measured it on a running cluster.

**Cost.** A few operations for each trade. The other two cells of 10 a second that are spread evenly rose by over half a point, and no cell of either table fell by more than 0.2. It cannot affect the bound.
A second reader found that it keeps the sum of the rates, and that no bar of the table was lowered. It [does nothing for `plans`](../measurements/cost-of-the-fixes.md#what-tenants-over-their-limit-get).

## Changes that had no second reader

| Change | Verdict |
|---|---|
| dbce034: `trust-an-old-disk` also feeds what is not confirmed. | Sound. That can only put a gate ahead, so it cannot itself be what is caught under *caught up*. The scenario and the verifier are unchanged, and a new run found 152 violations. |
| dbce034: the recorder looks for any whole session token on disks. | Stricter. It adds a check, and its 56 digits are a token's length. |
| dbce034: the recorder fails a `/livez` that gets no answer. | Stricter, since those were left out before. It still excuses any answer for 100 s after a pause began, and asks only when `/readyz` has failed. |
| 4387cc2 | Weaker. See V1. |
| 6a62b4d: V1's test has a limit of 30, and stalls once the change is confirmed. | Sound. The bar is still 80%, the old one could not be met, and it fails on the bug. |
| dae801b: the audit's judge of buckets. | Stricter. It takes the lower of the old bound and a new one, over the old spans and more. |
| 4255092: the golden table of buckets. | Sound. The test is unchanged and has no bars, and a fall of 0.4 is within what another seed does. |
| a3594b0, 36d357f: the rules of `TestEveryRuleIsNeeded`. | As strict. The rule that was dropped is back with the same text, and none other has gone. |
| 0b071cd, ebc9343: the plot `boots`. | Sound. The older plots of quota are as they were. The new one judges the bound throughout, and waits only before it judges shares: until 30 s after a power cut, or after the copy of a disk that was put back across a boot. That wait is W16. |
