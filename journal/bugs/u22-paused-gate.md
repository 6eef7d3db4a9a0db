# U22: a paused gate billed its last calls in the wrong period

**Fixed.** A call at 23:59:50 on 31 January was billed on 1 February, if its gate was paused for over half an hour. The meter has a line for even hours and one for odd, and guessed which hours those were from the time of the drain.
The first call on each line after a drain now records its hour.

**Found by** the outside readers of bea300c.

**Test.** `TestAPausedGateBillsACallInItsOwnHour`.

**Cost.** Counting a call reads one more word, which seldom changes. Calls in the moment between a long pause and the next drain may be billed with those from before the pause.

**A second reader broke the first fix.** A line's first calls of an hour could come while a drain was under way, and were then billed in the hour that the line last had. That was two hours earlier, or weeks at a quiet gate, and needed no pause.
A drain now reads the hour again after it takes such a call. `TestACallThatADrainOvertakesIsBilledInItsOwnHour` failed first.
