# Q12: a call's wait for the holder had no deadline

**Fixed.** A call that lacked units took the holder's lock before it looked at its timer, so it waited for as long as the holder was busy. The same was so of the spender's lock.

**Found by** the outside readers of bea300c.

A call now asks the holder itself only if the lock is free. Otherwise one of a bounded number of goroutines asks for it, and the call waits for that or for its timer.
A wait for a loan also counts towards the same 100 ms, where on the batch stream it had added up to 50 ms.

`TestACallStopsWaitingForABusyHolder` and `TestTheWaitForALoanCountsTowardsACallsDeadline` show it. It costs a goroutine for each wait that finds the holder busy, and for each wait for a broker.
