# `gate-faults.yaml` counted the lab's own probes

**The test was wrong, and one bar is replaced by two.** `of_central@20s..40s >= 99.99%` allows 21 lost calls. With seed 798055770609 there were 30, of which 17 were probes that the lab sends, beyond its schedule,
to a gate that is still starting. No proxy sends those, and their number follows only how long the machine takes to start a process.

**Found by** the outside readers of bea300c.

The record now marks each probe. The bar keeps its span and its 99.99%, on `of_central_unprobed`, which leaves out only the probes that a gate left unanswered or `stale` while it was down. A scheduled call that is lost at the stopping gate
counts as before, and so does a probe that is refused for quota. So that the room which the probes took cannot hide other losses, `lost_up@20s..40s = 0` is new: the gates that are up may lose no call, where they could lose up to 21.
The workload, the faults and the other bars are as they were. `TestOnlyTheProbesOfAGateThatIsDownAreLeftOut` shows the two figures.

**A second reader** found the two bars as strict as the one for every scheduled call, and stricter at the gates that are up: all that is newly excused is a probe that finds its gate down, up to 2 s after the start.
