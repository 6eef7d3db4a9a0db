# CO6: four voters wait for a vouch, and do not say so

**Fixed.**

**Found by** an outside test of the log.

**How it shows.** Two of four voters lost their disks. Every gate refused, and `status` said only that keepers waited for an election. A vouch ended it.

**Cause.** `lostDisks` speaks only if over half of the voters are empty, but `withholds` holds the state back at half.

**Fix.** The advice is given when half of the voters are empty, and the runbook has that case.

**Test.** `TestFourVotersThatWaitForAVouchSaySo`, in internal/replog/replica, failed before.

**Cost.** None.
