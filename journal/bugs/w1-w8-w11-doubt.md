# W1, W8 and W11: the log remembers how much is in doubt

**Decision.** A broker that lacks a gate's marks tells the log which spenders it doubts and, for each window, the most that they may have spent. Later brokers go by that. This stands.

**Found by** the outside readers of bea300c.

**How it showed.** A gate died with its keeper while the region held 18 of 100. The keeper came back before the gate, and 50 were forfeited (W1). Meanwhile `tollgate quota` showed the units as left (W8),
and a reopening was undone by the next change of broker (W11).

**Cause.** The doubt was only in the broker's memory. Each new broker worked it out from the region's present share, which included all that it had been sent since.

**Fix** (`long/doubt.go`, `broker/doubt.go`). No broker grants anything to a doubted spender, so a bound on its marks stays true. The bound goes with any request for units, and a sweep records it for all other
windows, so that a later raise is not lost either. We chose a bound over a provisional loss: nothing has to be undone when a hand-over comes late, and the answer stays `share_empty` while units may exist.
`quota`, `status` and the metric count the doubt as forfeited, and a reopening makes up for it.

**Tests.** `TestNoHistoryLosesMoreThanItsOneCrashHeld` is a new adversary. The judge of the old one no longer excuses units that were sent after the doubt was recorded. The stories are in `broker/doubt_test.go`.

**What the adversary found in the fix.** A raise in the first 2 s of a tenure was lost, so the sweep now begins as soon as the living gates have reported. What a doubted gate reported on its return did not reach the log.

**Cost.** New fields in format 8. Such a crash writes up to one more row for each long account, in the usual bounded commands. A gate that reaches a new broker over 2 s late is granted nothing until one more entry is committed.
A raise that comes before the sweep has reached an account lost the region's part of it, which is [W19](w19-raise-while-down.md).

**A second reader** played doubts among edits, second crashes and the raise from format 7. The record held, except where [a reopening](w7-r4-reopen.md) edited it.
