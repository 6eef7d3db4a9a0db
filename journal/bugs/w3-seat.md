# W3: a dead gate's seat counts against the limit that it was held under

**Found by** [our own attack on long windows](../audits/long-windows-attacked.md). It was already known when the outside readers of bea300c reproduced it.

**How it showed.** A gate was killed, and a million was lowered to 400 before the log had closed it. Its seat of 500 took the whole new limit.

**Cause.** The loss was recorded under the limit at the time of the closing.

**Fix.** A broker remembers the limit at each gate's last report, and names it in the closing. The log sets the loss against that, as if the closing had come first. A gate drops its units when it hears of a lowering,
so it cannot have spent them under the new limit. The log takes no limit above the window's ceiling, and excuses no earlier loss by it.

**Test.** `TestADeadGatesSeatCountsAgainstTheLimitThatItWasGrantedUnder`, which failed first.

**Cost.** Two fields in format 8.

**A second reader** checked this against second losses, grants and a ceiling that is too high, by reading and with the adversaries, and found nothing.

**It came back with format 9,** in which a loss counts in full so that [a lowering holds](../superseded/lowerings-hold.md). An outside test got 1 of 400 on real processes.

**The second fix** keeps that bound, and shrinks the seat. A gate's seat is at most what it has spent of the window, or ten calls (`tuning.EarnedSeat`). So an idle gate's death costs ten calls,
and a quiet one's no more than it had allowed. `TestADeadGatesSeatDoesNotTakeALoweredLimit` failed first.

**Its cost.** A gate's first burst of over ten calls waits for the broker. While a dead broker is being replaced, an idle gate can allow ten calls of a tenant, and no longer a 2,000th of its limit.
