# Usage: faults that were found by reading

**Fixed.** None had been reproduced.

| Fault | Fix | Test |
|---|---|---|
| A keeper that stopped left its waiting last uses only on its own disk, so they were lost if it was replaced. | It hands them to another keeper too, with those that it saved in the last minute. | `TestAKeeperThatStopsHandsOverTheLastUsesThatItHasNotSaved` |
| A time that was wrongly confirmed as over 400 days ahead deleted all usage. | A keeper deletes one expired day in an hour, and warns if more are waiting. Once the time is put back, the log adopts the rest again. This only slows the loss, by enough to answer an alert. | `TestAClockThatLeapsAheadDoesNotDeleteTheHistoryAtOnce` |
| A slow copy of a running keeper's folder lacked the whole of today. | `docs/usage.md` now says to link the files first. | None |
| Mixed copies lost last uses, and a start deleted a damaged file in silence. | See [damaged files](bug-u11-damaged-files.md). | There |
| A removed keeper took reports that nobody copied. | It cannot enter a part, so gates keep them. It refuses reports with tickets if it knows of its removal. | None |

**Cost.** A stop waits up to 10 s for another keeper to take the last uses.
