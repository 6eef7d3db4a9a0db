# T11: while the log stood still, a running bill was short and said that it was whole

**Fixed.**

**Found by** a tester of limits and usage, on real processes.

**How it showed.** Three keepers' disks hung, and gates went on allowing calls. After 83 s the day's bill showed 529 calls, though 2,389 had been answered over a minute before, and it was not marked as partial.
The same happened for a moment after three keepers had been paused for 75 s. No count was lost, and periods that had ended were not affected.

**The cause.** A running bill may lack its last minute, and the keeper measured that minute back from the log's time. A proof does not show that this time is near the present.

**The fix.** The minute is measured from the later of the log's time and the keeper's clock. A bill is also refused if it needs calls from a time that the log has not reached, since gates may have started of which the log knows nothing.
A write-off still goes by the log alone, so a wrong clock cannot make it give up more. `TestARunningBillLacksAtMostAMinuteByTheClock` failed before.
The tester's stall now gives 92 whole bills, and none of them is short.

**A test that was wrong.** `TestTheBillForAnHourIsRefusedWhileOnlyTheLogHasYetToSeeItEnd` put the log over an hour behind the clock, and demanded that a running bill be whole. That is this bug, so it now demands a refusal there. Its other demands are as they were.
A second tester agreed, but showed that it then no longer guarded `isEnding`, and wrote `TestTheBillForAnHourThatEndsInAShortStallIsRefused`, which does. In that tester's stalls and pauses, none of 1,479 bills was short.
By reading, the fix does not help while the log's time is ahead of the clocks.

**The cost.** Running bills are refused, unless a partial one is asked for, once the log has stood still for about 45 s. So they are at a keeper whose clock is that far ahead of the log's time. No format changed.
