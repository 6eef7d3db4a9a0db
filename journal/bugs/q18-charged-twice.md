# Q18: a call at the edge of a window is charged to both windows

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/limits.md#windows) states.

**Its worst effect is fixed, and the double charge remains.** A call that lacks only the earlier window is now [held until the edge has passed](../decisions/held-calls.md#the-edge), so a job may start on the minute.
A call that both windows can pay for is still charged to both, so `limit_reached` can come a few calls early.

**Found by** [the sixth audit](../audits/audit-6.md).

**How it showed.** In run 34 of [the sixth audit](../audits/audit-6.md), windows of one to ten minutes ended 1 to 7 calls short. The run had clean stops during cuts, so we took those for the cause. They were not.
We counted the calls of each tenant that were allowed just before its window began, and that named the window before.

| Tenant's limit | Short by | Allowed in the last 25 ms |
|---|---|---|
| 1,430 a minute | 5 | 5 |
| 3,813 a minute | 5 | 5 |
| 1,540 a minute | 4 | 4 |
| 1,200 a minute | 5 | 5, and one at 25 ms |
| 3,016 a minute | 7 | 7, and one at 25 ms |
| 1,200 a minute, with no calls then | 0 | 0 |
| 3,309 in two minutes | 2 | 2, and one that was in flight |
| 2,383 in two minutes, 3,555 in five, 3,607 in ten | 1 each | 1 each |

**The cause.** A gate's clock may be 25 ms off. So it charges a call that is so near an edge to both windows, and names only one.

**Why it stays.** Take a call that a gate's clock puts 10 ms before the edge. In one history the clock is right. In another it is 20 ms slow, so the call is in the new window, and no node sees any difference.
No true window may hold more than the limit. So in the second history the new window must allow one call fewer, and therefore it does in the first too.
We tried charging only the window of the gate's clock. The first history then allowed all 100 calls, and the second 105 of 100.
The only other choices are to hold the call for up to 50 ms, or to refuse it. Either would cost every tenant at every edge, where this costs only one that goes on to spend its whole window.

**Tests.** `TestCallsJustBeforeAnEdgeCostTheNextWindowNothingIfTheClockIsRight` is the first history, and an expected failure. `TestCallsJustBeforeAnEdgeCountInTheNextWindowIfTheClockIsSlow` is the second.

A second reader checked the proof, and it holds. It rests on two promises: that no true window is overspent, and that no call waits for an edge to pass.

**A later refund is no fix.** In the second history the call is in the new window for as long as that lasts. A refund a whole window after the call would come in that window's last 25 ms at the soonest, and a call that used it then would still be the 101st.
