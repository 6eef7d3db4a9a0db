# U21: a month's row shrank as its days expired

**Fixed.** A January of 3,100 calls showed as 1,200 when it was 420 days old, because the row summed whichever days were left.
A month now has a row only while all of its days are kept (`Query.row`). To keep days until their month ends would not have mended the oldest month of a cluster that has already deleted some.

**Test.** `TestAMonthIsNeverShownInPart`.

**Cost.** A month's row goes up to 30 days sooner than its last day's.
