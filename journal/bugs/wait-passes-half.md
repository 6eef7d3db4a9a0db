# A wait does not pass the whole burst of a shallow bucket

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed, but for a burst that comes in the last 200 ms of a second.** It only refuses.

**Found by** our measurements of held calls.

**How it showed.** A full bucket has 100 a second, a burst of 200 and a wait of 800 ms. In simulation it passed 120 of 180 calls that came early in a second.

**The cause.** Half of such a burst is the next second's refill, which a gate may spend early only from its own opening. The region that held the calls looked ahead, and fetched the other regions' next second. Nobody could then spend that early.

**The fix.** A region does not look ahead in a bucket while it holds calls (`manage`, in `holder/share.go`). These are the calls paid of 90% of the burst, by how far into a second they came.

| Rate, burst | Calls | 10 ms, before | Now | 810 ms, before | Now | 910 ms, before | Now |
|---|---|---|---|---|---|---|---|
| 100, 200 | 180 | 120 | 180 | 151 | 180 | 130 | 180 |
| 100, 250 | 225 | 165 | 225 | 189 | 205 | 157 | 190 |
| 20, 40 | 36 | 24 | 36 | 32 | 34 | 26 | 33 |
| 1,000, 2,000 | 1,800 | 1,392 | 1,800 | 1,604 | 1,800 | 1,448 | 1,718 |

**Still open.** By reading, units cannot cross between regions in what is left of that second, and a bucket that has been drawn on spends less of the next one early. Looking ahead only as the second ends gave the same figures, or one call fewer. Spending early twice was tried and left out.

**The tests.** `TestAWaitPassesABucketsBurst`, in `internal/quota`, shows the fix. `TestAWaitPassesABucketsBurstAsASecondEnds` is expected to fail.
They replace a test with a burst of one second's refill, which no keeper accepts.
