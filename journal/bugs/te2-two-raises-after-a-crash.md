# TE2: after an old crash, two quick edits keep subjects from a raised burst

**Fixed. It came with [HP2's fix](hp2-raise-backdated-in-a-cut.md).** A gate had crashed 40 s before. A burst went from 100 to 150, and a second later to 1,500. A new subject got 350.

**Found by** an outside test of the fixes.

**The cause, as the code then was.** `EarlierRates.after` remembers only enough time to fill the first edit's burst. All earlier time counts at the lowest rate.

**The fix.** The log keeps [a bucket's last eras](../superseded/subjects-in-doubt.md), each with its burst, and a time before which every debt has been refilled. No edit takes that time back. A crash is feared only for the burst that then held.

**The test.** `TestABurstThatIsRaisedTwiceIsWholeLongAfterACrash` failed first. `TestNoEditMakesMoreOfAnOldCrash` makes 40 random edits.

**The cost.** An account takes 160 bytes more. Before `upgrade finish`, only a gate that has seen the edits knows the eras.
