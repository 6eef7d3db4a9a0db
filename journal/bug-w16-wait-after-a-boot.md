# W16: after the voters' machines boot, restarted gates wait 30 s for short limits

**Open.** It is the price of [W6's fix](bug-w5-w6-horizon.md), and it breaks the promise that service returns within seconds of starting every keeper (D2, D71).

**How it shows.** In the simulation, every keeper and gate is killed, and started a second later. If the keepers' machines stay up, a flooded tenant has its share of a limit of 60 a second at the test's first look.
If they boot, the keepers save and the gates have leases, but the tenant gets nothing at that look, 17 s after the crash. It has its 60 after 31 s.
With a boot at every start, 20 of 300 seeds of `TestSeeds` starved a tenant after the calm, all in the plots `quota` and `heirs` (`quota`, seed 24, for one). We take those for the same wait.

**Cause.** After a boot, a voter cannot tell a quick restart from a stall, a crash and a step back of its clock. So it assumes that gates have opened windows up to 30 s past the log's time, and no new list of gates comes into force before then.

**What was tried.** A bound of 7 s made the wait short, but stopped short limits after 7 s with no leader. With no wait at all, a window can be dealt twice. We chose the bound on a limit.

**Test.** `TestShortLimitsAreDealtSoonAfterEveryMachineBoots` in `lab/sim` is expected to fail. Its first round, with no boot, is the control.
