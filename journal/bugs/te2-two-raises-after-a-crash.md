# TE2: after an old crash, two quick edits keep subjects from a raised burst

**Open. It came with [HP2's fix](hp2-raise-backdated-in-a-cut.md).** A gate had crashed 40 s before. A burst went from 100 to 150, and a second later to 1,500. A new subject got 350. We keep that fix, since HP2 exceeded a limit.

**Found by** an outside test of the fixes.

**The cause.** `EarlierRates.after` remembers only enough time to fill the first edit's burst. All earlier time counts at the lowest rate.

**The fix.** None yet. By reading, moving `From` back to the edit before would bring back [TA1](ta1-edit-empties-subjects.md), since `Gain` counts only for a span that covers `From`. It needs a second time in the record.

**The test.** `TestABurstThatIsRaisedTwiceIsWholeLongAfterACrash` is expected to fail.

**The cost.** None yet.
