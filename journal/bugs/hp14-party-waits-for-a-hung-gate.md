# HP14: one tenant's hung counting gate delays another's calls

**Fixed.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** At a front, a call that a healthy gate charges took 503 ms. It was read together with a call whose counting gate was paused. By itself it takes 2 ms.

**The cause.** A party (`Gate.Borrow`) waits for every first receipt, and a charge for a subject waits 500 ms.

**The fix.** Once an owner has been silent for 100 ms, its errands leave their parties and wait one by one (`Sender.NoteSlow`).

**The test.** `TestACallDoesNotWaitForAnotherTenantsCountingGate`.

**The cost.** The other tenant's call still waits those 100 ms, as it does beside any hop to a gate that hangs.
