# K6: a gate was ready, and had neither units nor a lender

**Found by** the outside readers of bea300c.

**Fixed.** One gate started just as its region's other was told to stop. The new gate counted on the old one as its lender, and refused every limited call for up to 3 s. There were two causes.

- The old gate made its deposit and ended. After its hand-over it now looks again, and stays to lend until it is dealt no more. That alone still left gaps of 1 or 2 s.
- The old gate left the roster before the new one joined, so a second was dealt to neither. A new gate is now ready only if a neighbour is dealt every second until it is itself.
  And a region's last gate drains for at least 3.5 s if its neighbour went in the 10 s before, so that a deploy leaves no such second.

`TestAGateThatHasDepositedStaysToLendToOneThatHasJustStarted`, `TestAGateCannotBorrowAcrossASecondThatItsRegionIsNotDealt` and `TestALastGateDrainsForLongerIfItsNeighbourHasJustGone` show them.
Such a stop takes up to 4.5 s longer.
