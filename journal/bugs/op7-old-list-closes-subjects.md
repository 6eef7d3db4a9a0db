# OP7: after a vouch, subjects stay shut out though their limit was reopened

**Open.**

**Found by** an outside test of the operator's tools, on real processes.

**How it shows.** After the runbook's steps for lost disks, a key that had spent 1 of 1,000 a day got `share_empty` in two to five regions. No reopening helped. It showed in about 15 of 40 tries.

**The cause.** By reading, a keeper's list of gates from before the vouch is saved in the new epoch. The roster then names stopped gates, whose turn is in doubt, and a reopening lifts no doubt. The test plants such a list.

**The suggested fix, untried.** Let a reopening cover doubt from before it. Or put the epoch in a quota command and ignore a list of another, in which case the test must name the old epoch.

**The test.** `TestAReopeningOpensSubjectsThoughAnOldListNamesAStoppedGate`, in `internal/subject`, is expected to fail. Its control passes.
