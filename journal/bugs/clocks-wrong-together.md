# Clocks that are wrong together delete sessions and usage early

**Open.**

**Found by** the design of [the log's time](../decisions/log-time.md).

**How it shows.** Every keeper stops for a second, and comes back with its clock a day ahead. Things are then deleted a day early.

**The cause.** No monotonic clock spans the stop, so the keepers cannot tell that from a stop of a day.

**The fix.** None is possible, as that page argues.

**The test.** `TestClocksThatAreWrongTogetherDeleteNothingEarly`, in `internal/replog/logtime`, is expected to fail. Its control passes.
