# Q13: a returning region was `stale` for 3 s

**Fixed.** A gate with no neighbour to borrow from hid its lease from all calls until it was dealt units, which takes over 2 s. So tenants with no limit, or with units to be had, were refused too.

**Found by** the scenario `plans-failover`, which missed its bar. It was already known when the outside readers of bea300c reproduced it.

It now hides its lease for 1.25 s after its start at most. After that it decides every call, with `quota_unavailable` for one that lacks units. `/readyz`, `tollgate status` and the metric
still say that it is not ready until it has units, so proxies stay away as before, and the Go client turns to another gate. `TestAGateThatWaitsToBeDealtUnitsDecidesAndIsNotReady` shows it.

**The lab's clients changed.** They claim to behave like proxies, but went back to a restarted gate at its first answer that was not `stale`, and never asked `/readyz`. With this fix and those clients,
`quota/dead-region.yaml` got 95.1% in the worst second of the return, against a bar of 98% (seed 796158579915). No gate can meet that bar and the `stale_up = 0` of `scale/plans-failover.yaml` for such
clients, because a region cannot be dealt a window of a second in under 2 s. A client whose connection broke now also waits for `/readyz`. That passes at the moment at which the gate used to stop answering `stale`,
so the calls return when they did before. No bar, rate, time or seed changed, and the probes that a gate is sent meanwhile count as they did.

Our first version of that change did alter the workload. Clients took version tokens from their probes of the unready gate, which had answered `stale` before, and sent them to another region.
There 600 calls waited for those versions, and `plans-failover.yaml` missed a bar on p99.9 (46 ms against 15.7). Such probes now give no token, as they gave none before.

**`plans-failover.yaml` passed whole at 7325595,** in one run at a fiftieth of its size, on eight cores of its own and with the seed that had failed. It had missed one bar on crowded cores. In that first run the gates decided after 1.7 and 1.8 s, and `stale_up` was 0. In the one run since, every other bar was met, but they took 2.1 s and `stale_up` was 13, where it had been 186.
What is left of that time is for reading the copy of the policy and catching up, on four cores of a busy machine.

**Cost.** A proxy that asks no health check and retries no 503 now sees `quota_unavailable` where it saw `stale`.

**A second reader judged the change to the clients, and kept it.** The calls come back when they did, and the probes of an unready gate are still judged by every promise. But it had weakened one figure: `recovery` ended at a gate's first decision,
which no longer waits for units. A gate that never passed `/readyz` would have met `recovery <= 5s`, with its clients away for good. The record now marks probes, and after a start `recovery` lasts until they stop.
`TestAGateThatDecidesOnlyProbesHasNotRecovered` shows it.

One more run, on the same four cores with the machine's load above 100, missed `stale_up` by 8 and met every other bar. The gates decided after 2.0 and 2.1 s, of which 1.5 s was reading the copy, and were ready after 3.0 s.

**A third reader found `recovery` still weaker than before,** since clients with `stay` send no probes, so in `faults/majority.yaml` it ended at an unready gate's first decision. The record now marks every answer from a gate that
its client has yet to find ready, and `recovery` lasts until those stop or the region's next fault begins. `TestAGateThatIsNotReadyHasNotRecoveredThoughItsClientsStay` shows it, and that scenario passed with 4.5 s against its 10.

**A fourth reader** found that change no weaker: it counts every moment that was counted before, and more. A gate that is still not ready when its region's next fault begins is charged only until then.
