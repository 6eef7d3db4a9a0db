# The last bugs of banks

**These bugs are fixed, each with a test that failed first, or left for the reasons below.** All of it stands. Nothing here was timed, and only the chosen options were built.

## Fixed

| What a caller saw | Cause | Now | Rejected |
|---|---|---|---|
| After a restore and `limit reopen`, a balance said `limit_reached` with most of its units left. Seed 22240 showed it, and on real processes it was the ordinary case. | Withheld units counted as spent, and a gate never lowers that figure. | They are taken off the limit instead, by each node's own book. So `RateLimit-Policy` leaves them out too. | To lower the figure at the gate as the reopening arrives. A receipt from a bank whose feed is behind would raise it again, for good. |
| Too many calls were open, if a hold had been shortened and the region then lost its bank and backups. | A new line refused calls only for the present hold. | An open limit's hold is one of its terms in the book, where other limits have their cost. A new line waits for every hold that the limit has had. | To wait an hour, the longest hold, at every such loss. We first did that when the book had forgotten an edit, and two seeds shut a tenant out. So a hold is missed once over 16 edits have followed it. |
| After `limit reopen`, `RateLimit` counted forfeited units as left. | The limit rose, and nothing said what it rose for. | An allow shows no more than the log's reports leave, less what the gate has paid since. | To count those units as spent. A grant rests on an estimate, so that could bring `limit_reached` early. |
| A month lost a retired region's share (seed 20250). | The line ended once the deal without it was due. A slow log's seal then put that deal off, and an account was born in between. | The line ends only once that deal is sealed. | |
| A bucket that had just been lowered to a burst of 30 passed 31 at once (seed 102249). | A deposed bank still sold from its pool, and its heir from what gates had given back. The lowering cut each to the new room by itself. | An heir's pool is emptied if the terms or the deal change while the last bank may be selling. | To refuse gates' refunds for that time, which would cost calls at every takeover. |
| A bucket passed a tenth of a call too many (seed 106280). | An heir took its slack off the pool, but a new deal had just moved the units to the spill. | It drops the spill. | |
| A balance said `limit_reached` with 2% left, for good (seed 102889). | A report to the log counted a sale that was then undone, and reports never fall. | They leave out sales that gates have yet to confirm. | |
| After a takeover, a balance said `limit_reached` with 1% left (seed 202632). | A refund that comes before its gate's report makes the bank's count negative. Backups took that for zero, and the heir then added the report. | Backups are sent the count with its sign, in adjustments too. | |
| When one of two gates failed, the keeper deposed the other, which was only overloaded. | A lone backup waited 0.4 s. | If the bank serves no other gate and no front, a keeper waits 2.9 s, unless their link breaks. | To wait longer always, which would delay every takeover that helps somebody. |

The last is shown only by a stall in simulation. The run at 2M calls a second that found it has not been repeated, and we do not know how long that gate was silent.

Seed 7104686 was the simulation's fault. Its operator ended a retirement before the log had saved its beginning, and so ended a line that had just begun, with gifts on their way. The command waits for each step, and the simulation now does too.
Seeds 1764, 3290, 4275 and 5327 had stopped failing before these changes, so we could not trace them.

## Left

| Bug | Why |
|---|---|
| A subject's `limit_reached` is taken back if another of its calls gets 503. | The gate gives a hop up after 100 ms, and a refusal can wait for 40 ms. So a stalled gate would turn a subject's exact answer into `share_empty`. To keep the 503's unit instead would charge a call twice when its hop is sent again. |
| `limit_reached` is taken back if a lost bank returns. | The other answers are to say `share_empty` for the rest of the month, or to throw the returned units away. Both cost the tenant more. |
| A window that begins while every node is dead is dealt to the dead lines. | It needs [a new step in proofs](rows-and-seats.md#what-a-fault-forfeits). |
| A retired region's shares of global subjects are lost. | They are dealt by formula and have no rows, so the region has nothing to deposit. |
| Seeds 22183 and 100259: each subject loses its slack, though a region stopped cleanly. | The bank and its keeper stopped together. The bank left a file, but the keeper was still listed, and took over as after a crash. That is what saves the line if the gate has no disk. |
| Seed 1904: a month loses 2 units. | It was made as a gate stopped in a region that was cut off. We infer that the bank took back that seat only up to its own horizon. To take more would trust the gate's clock. |
| Seed 2373: a global subject does not spend its window. | It was still being paid when the simulation's caller ran out of time, in calls of 3 units. Why those were so small is not traced. |
| Seed 204894: a window of a second says `limit_reached` in its last 10 ms, and then pays from a refund. | A tab is of one window, so the holds of the last count as spent once the next has a hold. That lasts only for the tolerance of clocks. |
| Seed 309369: `limit_reached` comes with one unit left. | Mail was seconds late and out of order, and we infer that a region's old word counted as new, since letters have no dates. Dates would make every `limit_reached` after a fault depend on clocks. |
| Seed 308519: a month loses 24 of 72,260 units. | It was made under a slow log, as two gates stopped. That is two seats' parts, and is not traced further. |
| Seed 32695: a window of 9,138 loses one unit. | We take it for [a loan that crosses a window's start](rows-and-seats.md#wrong-answers-that-were-mended-with-these), since such loans were being made. It is not traced further. |

## Units that stalls lose

On starved cores a daily limit [lost 6 of 100 units](../measurements/faults-with-banks.md#what-a-tenant-can-still-spend) with no fault. Stalls alone repeat that in simulation.
Three regions of two gates had 80 calls of such a limit in about 10 s, and before every other call a random node was paused. Each row is 100 seeds.

| The longest pause | Seeds that lost units | The most that one lost |
|---|---|---|
| 150 ms | 0 | |
| 350 ms | 0 | |
| 700 ms | 30 | 10 |
| 2.5 s | 37 | 21 |

So losses begin where takeovers do, at 400 ms. We infer that they are the top-ups, refunds and receipts that are on their way as a tenure ends, since those pass exactly once only within one. We did not follow each unit.
To mend it, backups would need every top-up and each gate's last refund. That adds to every flush, and a mistake there would make units, so we did not build it.
