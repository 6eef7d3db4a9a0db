# HP14: one tenant's hung counting gate delays another's calls

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** At a front, a call that a healthy gate charges took 503 ms. It was read together with a call whose counting gate was paused. By itself it takes 2 ms.

**The cause.** A party (`Gate.Borrow`) waits for every first receipt, and a charge for a subject waits 500 ms.

**The suggested fix, untried.** Release a party after `hop.Timeout`, and let the rest wait one by one.

**The test.** `TestACallDoesNotWaitForAnotherTenantsCountingGate`, in `internal/gate`, is expected to fail. Its control passes.
