# K6: a gate was ready, and had neither units nor a lender

**Fixed.** A region's last gate made its deposit and ended. If another gate had joined in that half second, it had counted on the first as its lender, and refused every limited call for up to 3 s.
After its hand-over a gate now looks again, and stays to lend until it is dealt no more.

`TestAGateThatHasDepositedStaysToLendToOneThatHasJustStarted` shows it. Such a stop takes up to 3 s longer, as long as one with a neighbour does.
