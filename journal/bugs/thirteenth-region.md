# A thirteenth region takes the place of one that is gone

**Fixed, and fixed again for [banks](../decisions/banks.md),** as the end of this page says. The first fix is last at e73d2632.

**Found by** the outside readers of bea300c, by reading.

**How it showed.** Once a cluster had had twelve names of regions, the gates of another were never listed, and so could allow no limited call.

**Cause.** A name kept its index for good.

**Fix.** In format 8, when no index is free, a new region takes that of one which has had no gate for an hour (`Ledger.regionOf`). It inherits that region's shares of long windows, with all that was spent
or is in doubt, just as that region's own new gates would. So no unit is dealt twice.

**Test.** `TestAThirteenthRegionTakesThePlaceOfOneThatIsGone`, which failed first.

**Cost.** A gate of the old region that was only cut off for that hour is not listed again until it restarts. A cluster still has at most twelve regions at once.

**A second reader** ran 40 histories in which the old region stopped, was killed, was paused or was cut off with units in hand, and then returned, with and without another index to take. None passed the limit.
A killed gate that was its region's broker left 427 of 1,200 units unspent, and as many when its own region started another gate.

**With banks it came back,** as the book gave each name an index for good. A new region now takes that of a retired one (`Ledger.indexRegion`), with its ended lines, and is treated as if it had reused the name.
So its subjects are shut out of open windows until `limit reopen --from-zero`. A retired region that returns after that deposits nothing. The test is `TestAThirteenthRegionTakesThePlaceOfOneThatIsRetired`.
