# A report with a ticket could be lost across a clean stop and an old disk

**Gone with the tickets.** It was lost data, but only of reports that gates of formats 6 and 7 made. Parts were never affected.

**How it showed.** `TestUsageCountsOnceThroughRepeatsStopsAndBadDisks` once [failed on a starved machine](../measurements/last-runs.md). We froze c367350c's test for half of the time, in bursts of up to 2.5 s. It failed twice in about 64 runs: once with 10,111 calls of 11,111 as before, and once with 11 of 111 after the first stop.

**The cause.** A keeper acknowledged such a report once it was on its own disk. At a stop it waited up to 3 s for another keeper to copy its files, but not at all if no other keeper had a lane open. A freeze ends those lanes.
The second failure had a trace, which showed just that: the keeper had unshared files and no lane, and waited for a microsecond. We had guessed that it ran out of time. In the first, the test then put an older disk in the place of the only copy.

**The fix.** No count is acknowledged before a majority of regions has it and the log names its file. That now holds for the reports that an old gate left on its disk too, so a stop has nothing to hand over.

**Test.** `TestAnOldReportIsAcknowledgedOnlyOnceTheLogNamesItsFiles`.
