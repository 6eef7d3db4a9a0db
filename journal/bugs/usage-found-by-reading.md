# Usage: faults that were found by reading

**Fixed.** None had been reproduced.

**Found by** the outside readers of bea300c (the first five faults, and the calls of 2029). Who found the other three was not recorded.

| Fault | Fix | Test |
|---|---|---|
| A keeper that stopped left its waiting last uses only on its own disk, so they were lost if it was replaced. | It hands them to another keeper too, with those that it saved in the last minute. | `TestAKeeperThatStopsHandsOverTheLastUsesThatItHasNotSaved` |
| A time that was wrongly confirmed as over 400 days ahead deleted all usage. | A keeper deletes one expired day in an hour, and warns if more are waiting. Once the time is put back, the log adopts the rest again. This only slows the loss, by enough to answer an alert. | `TestAClockThatLeapsAheadDoesNotDeleteTheHistoryAtOnce` |
| A slow copy of a running keeper's folder lacked the whole of today. | `docs/usage.md` now says to link the files first. | None |
| Mixed copies lost last uses, and a start deleted a damaged file in silence. | See [damaged files](u11-damaged-files.md). | There |
| A removed keeper took reports that nobody copied. | It cannot enter a part, so gates keep them. It refuses reports with tickets if it knows of its removal. | `TestAKeeperThatHasBeenRemovedTakesNoReport`, for the refusal |
| A gate with a wrong clock could set a key's last use years ahead, and no later use replaced that. | A keeper takes such a use as today's. One that is in a file already shows as unknown. | `TestAGateWithAWrongClockCannotSetALastUseInTheFuture` |
| A stolen key that always kept one late part waiting made new files at every turn, and was charged only for the first. | A part is charged as new files once a turn has had the one before it. | `TestEveryFileThatALatePartMakesIsCharged` |
| A part of an expired day was never acknowledged if it was alone in its stream, since the stream's row expired at once. Its gate sent it for ever. | The row lasts from the day on which it is entered. | `TestAPartOfAnExpiredDayIsAcknowledged` |

**Cost.** A stop waits up to 10 s for another keeper to take the last uses.

**Calls that were billed in 2029.** With every region's clock 20,000 hours ahead, and the log's time held, calls were billed on the day that all the clocks showed. We left that, since no choice is always right.
The keepers see just the same after a real outage of that length, and the held time is then the wrong one. One gate's clock, or one region's, moves no call.
