# OP7: after a vouch, subjects stay shut out though their limit was reopened

**Fixed from format 10.**

**Found by** an outside test of the operator's tools, on real processes.

**How it showed.** After the runbook's steps for lost disks, a key that had spent 1 of 1,000 a day got `share_empty` in two to five regions. No reopening helped. It showed in about 15 of 40 tries.

**The cause, as the code then was.** By reading, a keeper's list of gates from before the vouch is saved in the new epoch. The roster then names stopped gates, whose turn is in doubt, and a reopening lifts no doubt. The test plants such a list.

**The fix.** A keeper's list of gates names its epoch, and the log ignores one of another. In every format, `limit reopen --all` also lifts the doubt that had ended before it. That alone would not do, since a stopped gate's turn can outlast a prompt reopening.

**The test.** `TestAReopeningOpensSubjectsThoughAnOldListNamesAStoppedGate` failed first. See also `TestAListOfGatesFromAnEarlierEpochIsIgnored` and `TestAReopeningCoversNoLaterCrash`.

**The cost.** None.
