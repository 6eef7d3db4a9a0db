# HP12: a raise of a subject's rate applied from a crash

**Fixed, in every format.** The counting gate was killed, and the rate was raised 28 s later. A subject got 1,141 calls where 698 were due.

**Found by** an outside test of subjects and the hop.

**The cause.** `fearedDebt` refilled all the time since the crash at the present rate.

**The fix.** That of [HP2](hp2-raise-backdated-in-a-cut.md).

**The test.** `TestTimeRefillsAtTheRateThatThenHeld` failed first. On real processes the subject got 635 of at most 678.

**The cost.** That of HP2.
