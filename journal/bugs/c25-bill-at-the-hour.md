# C25: a bill that was asked for as its period ended lacked its last seconds

**Fixed.**

**Found by** [the seventh audit](../audits/audit-7.md).

**How it showed.** A bill up to 18:00, sent 4 ms after that, succeeded with 4,314 calls of 4,551.

**Cause.** The log's time is a little behind, or far behind if it has stalled. By that time the period was still going on, and such a bill may lack its last minute.

**Fix.** A bill is refused from 5 s before its period's end, by the log or by the keeper's clock, until every gate has reported past that end.

**Test.** `TestTheBillForAnHourIsRefusedWhileOnlyTheLogHasYetToSeeItEnd`.

**Cost.** Those 5 s. A keeper whose clock is far ahead refuses bills that end before the time that it shows.

**A second reader** ran both of the recorder's cases across an hour's end, and none of 1,118 such bills was short. But the machine was crowded, and the first was sent only 0.8 s after that end.
The bug still showed in format 7, where no gate says how far it has reported. There a bill is now refused for the minute within which a call shows (`TestBeforeFormat8TheBillForAnHourIsRefusedForAMinuteAfterItsEnd`).
A third reader saw that test fail with the fix taken out, and pass under the race detector.
