# Two tests of weighing: one that could not fail, and one that failed by chance

**Both are mended.** The second later failed again, for [another cause](tests-that-fail-by-chance.md#floods-beside-each-other).

**Found by** the outside readers of bea300c, who showed that the first test could not fail, and saw the second fail.

**`TestAlone_EditsThatAreSlowToEstimateCostNoLease`** passed with `Prepay` and the tenants' pool taken out. Two tests in package `admin` now count in virtual time, and each was seen to fail without its bound:
`TestATenantsEditsAreWeighedOnlyAtItsRate` and `TestTenantsEditsAreWeighedOnOnlyHalfOfTheCores`.

**`TestManyTenantsCannotHoldUpAnOperatorsLargeEdit`** once counted 14 tenants ahead of the operator, where 12 are allowed. The queue was not at fault. Large edits are compiled before they queue, on threads of low priority,
and the operator's thread had the same priority as each of the tenants'. On a busy machine its 40 ms of work took seconds, in which several tenants' edits were compiled side by side, and passed.
An operator's thread now has a niceness of 3, and tenants' keep 10.

| On two cores beside 24 spinning loops, under the race detector | The operator's compiling | Tenants that passed |
|---|---|---|
| Before, 8 runs | 4.0 to 8.3 s | 8 to 11 |
| After, 4 runs | 1.1 to 1.4 s | 3 to 6 |

We came near the failure, and did not see it again. The cost is that an operator's large edit takes half as much of a busy core as any other thread, where it took a ninth.

**A second reader** took out `Prepay`, and then the tenants' pool, and each time the test for it failed. `TestManyTenantsCannotHoldUpAnOperatorsLargeEdit` passed 24 runs of 24 under the race detector, on three cores that two other packages' tests were filling.
