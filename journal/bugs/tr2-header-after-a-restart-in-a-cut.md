# TR2: a restart during a cut makes `RateLimit` forget what was spent

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed in simulation, from when the hand-over arrives.**

**Found by** an outside check of a record of clients' calls, on real processes.

**How it shows.** A client has spent 150 of 1,000 at a gate, which restarts cleanly while it cannot reach its neighbours. The client is then told that 999 remain, in one record for 30 s. No limit was passed.

**The cause.** Not traced. The simulation shows it only if the gate cannot reach the log either, so that its hand-over comes from its disk, and a client calls before that. It then lasts 10 to 15 s. A holder passes spending on only every 20 s unless units move (`holder/tell.go`). The first guess, that a repeated hand-over drops its count, was wrong: it is kept whole.

**The fix.** A holder tells its gates at once when it is delivered a hand-over, or when a neighbour first reports spending within 5 s of a change of the roster. The first alone did not pass the test, since the heir need not be the holder.

**What is left.** While the cut lasts, the restarted gate still lacks the count.

**The cost.** One more message to each gate of the region, for each such account with a window of over two minutes.

**The test.** `TestRateLimitKeepsWhatWasSpentThroughARestartInACut`, in `internal/quota/safety`, failed first.

**The test of what is open.** `TestRateLimitIsExactBeforeAHandOverFromACutArrives` is expected to fail.
