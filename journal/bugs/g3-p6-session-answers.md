# G3 and P6: a session's answer named a version that its gate did not have

**Fixed.** The answer waits until the gate has that version, or for the length of a lease.

**Found by** the outside readers of bea300c.

**How it showed.** A gate said 204 to the end of a session at version 517, and then allowed that session at version 420.

**The cause.** `takeSessionResult` waited 500 ms for the feed, and then answered in any case.

**The fix.** The version is confirmed when the keeper answers, so every proof that is asked for afterwards covers it. After 1.9 s no lease from an earlier proof is left, and the gate either has the version or is `stale`.

**Test.** `TestNoCallIsDecidedBelowTheVersionOfASessionsAnswer`.

**The cost.** While the feed lags, such an answer takes up to 1.4 s longer than it did.

A second reader checked the wait against a change of keeper, a dropped policy and a stop, by reading, and found nothing.
