# HP2: a raise of a subject's rate applied to a whole cut

**Fixed, in every format.** A subject emptied a burst of 600. Its region was cut off, and the rate was raised just before the cut healed. It got 1,134 calls where 736 were due.

**Found by** an outside test of subjects and the hop.

**The cause.** A gate changed the rate at its shard's clock, which had stood still since the cut began.

**The fix.** A rate now has the time of its edit, and a lower bound on all earlier rates. One function credits any span by those, for rows, for hand-overs and for doubt. From format 10 the log keeps that bound, and before that each gate works it out. [Our first bound was too low](ta1-edit-empties-subjects.md).

**The test.** `TestTimeRefillsAtTheRateThatThenHeld` and `TestALoweringThatIsUndoneWhileItsGateIsDownHolds` failed first. The adversary's judge used to allow a span its highest rate throughout, and now counts a raise only from its edit. It then failed 1 of 150 histories without the fix, and none of 1,800 with it. On real processes the subject got 687 of at most 726.

**The cost.** That of [the eras](../superseded/subjects-in-doubt.md), which have replaced that bound.

**Not chosen.** The log could keep a bucket's total refill at each edit. That is exact for rows. But a doubt can begin at any time before the edit, and a new gate has no reading for that time.
