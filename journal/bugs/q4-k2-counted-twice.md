# Q4 and K2: what a stopped region had spent was counted twice

**Fixed.** A deposit carries what its gate had spent. After a minute a gate of another region gets it and reports that as its own, while holders still counted the stopped region's last word.
The sum passed the limit, and tenants were told `limit_reached` with units left.

**Found by** the outside readers of bea300c (Q4), and before them by [our own reading](../superseded/quota-minutes.md) (K2).

Every gate sees every delivery in the feed, and now forgets what absent regions had spent of the accounts in it. That can only make `RateLimit` too high.
`TestWhatAStoppedRegionSpentCountsOnceWhenAnotherTakesItsDeposit` shows it.

**On a window of under 5 s, `limit_reached` was a guess** from the other regions' rates. It is now said only when the spending that a gate knows of fills the window, and the answer is otherwise `share_empty`.
`TestAWindowOfASecondIsNotCalledSpentOnAGuess` shows it. The cells of the precision table moved by under 0.25 of a point, either way.

A second reader read the deliveries and snapshots for a sum that counts twice, and found none.
