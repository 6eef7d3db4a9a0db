# TD2: a burst that was lowered and put back forgave subjects' debts

**Fixed. It came with [TA1's fix](ta1-edit-empties-subjects.md), and was never released.** A subject spent 500. The burst went to 3 and back while its gate restarted, and it got 500 more.

**Found by** an outside test of the fixes.

**The cause.** A span in which the small bucket could fill was taken to pay any debt.

**The fix.** The log records how much that span gained, and a gate credits only so much.

**The test.** `TestABurstThatIsLoweredAndPutBackForgivesNothing` failed first.

**The cost.** None but HP2's.
