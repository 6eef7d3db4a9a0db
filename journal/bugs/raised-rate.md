# A bucket passed its burst just after its rate was raised

**Fixed,** in every format (`grant/bucket.go`, rules 5 and 6). A higher rate now takes up to 4 s, where it took 2.

**How it showed.** [An audit](../audits/bursts-attack.md) gave the margin of an edit only to spans in which one was made. A burst of 4,000 then passed 4,942 at once, and 27 of 100 histories overspent.

**The cause.** A gate that has not heard of the raise can hold the whole burst, and can open two more windows. The others held the old rate for one window too few.
That is only half of it: a window opens with all of its refill, so the first at the new rate must begin a second after the old burst can last be spent, and twice the clocks' tolerance more.

`TestNoSpanJustAfterAnEditOverspendsABucket` plays only such spans.

| Version | Histories that overspend |
|---|---|
| As it was | 37 of 600 |
| Hold the old rate for three more windows and 50 ms, not one | 1 of 600 |
| And keep a gate's room from growing until all have heard | 0 of 9,000 |

The last was a *lowered* rate. Openings come in whole calls, so a gate's part of the room grew while another still had its old part.

**Not built.** To release the higher rate in mid-window would gain half a second on average, but a surplus and every message on its way would have to pay the toll at once.
No rule can have it sooner than a lease, since a gate cannot tell an empty bucket from one whose units are all at a gate that has not heard.
A raise that does not lower what may be carried over, as when the burst rises with it, is still not held.

**Two tests changed.** Each wanted the new rate's units sooner than the bound allows in the worst case, and now waits 2 s longer. Their judge is stricter.
