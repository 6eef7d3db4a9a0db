# A gate that stopped with no limits was dealt one later

**Fixed,** in every format (`holder/deposits.go`). Every gate that hands over now makes a last deposit.

**How it showed.** With no crash, a new limit said `limit_reached` at 2,907 of 3,000, at 872 of 906 and at 26 of 40, in three of the first 1,500 seeds of `safety/crossed_test.go`.

**The cause.** A gate made its last deposit only if it was out of touch, or had a limit whose frames are kept. Otherwise it sent a farewell, once. If a cut swallowed that, a keeper's old list could name the gate again,
and it was dealt a part of a limit that had been made since. Nobody adopted that part.

**The fix** removes the special case. The last deposit is repeated until the log has it, waits on the disk if need be, and renounces what the gate never heard of. Keepers still take a farewell, since gates of c367350c send it.

**The cost.** Where every limit is long, or of 10 s or less, a stop now takes a write to the disk and an entry of the log more. Elsewhere it always did.

`TestAGateThatStoppedWithNoLimitsIsDealtNoneByAnOldList` allowed 50 of 100 first.
