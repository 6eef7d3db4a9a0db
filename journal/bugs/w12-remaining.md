# W12: `RateLimit` leaves out what was forfeited

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/limits.md#answers) states.

**Found by** the outside readers of bea300c.

**How it showed.** After another region lost power, the header said that 99 calls remained, and `limit_reached` came after 79.

**Cause and fix.** A gate subtracted only what was spent. Its spender now tells the table what the log has written off of each long window (`Table.Correct`), and the header subtracts that too.

**Test.** `TestRateLimitLeavesOutWhatWasForfeited`, which failed first.

The adversary also found an older fault of this header. If a gate's clock stepped back over an edge just after a call, that call was not reported until the next one.
The gate now reviews the account whatever its clock says (`TestACallIsCountedThoughItsGatesClockThenStepsBackOverAnEdge`).

**Cost.** A gate keeps 48 bytes more for each account.

**A second reader** read this against a restore, a put-back and the raise of the format, and found nothing.

## How exact the header is

This was true of 0.2.0.

What remains is the limit less all that this gate knows to be spent. That is exact for a client that stays with one gate. For other clients it can be too high, by what
other gates have spent and not yet reported, and it gets closer as the window fills. On a window of over two minutes, every gate counts every call that is over 3 minutes old. Under an hour, that waits while the links between regions are busy with units.
So a client can pace itself by this header, but must still be ready for a 429.

**Still open:** a client that moves to another gate is told too much until then. An exact figure is not possible while no call waits for another region: a gate sees the same whether or not a call was allowed elsewhere a moment ago. The 3 minutes could be shortened, at the price of more rows in the log, which we have not tried.
`TestRateLimitCountsCallsAtOtherGates`, in `internal/quota/broker`, is expected to fail. Its control passes.
