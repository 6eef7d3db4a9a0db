# A window that was spent ahead of time is dealt again after a restore

**Open.**

**Found by** [our review of the log's time](../decisions/log-time.md).

**How it shows.** The clocks run a day ahead, and that day is spent. They are put right, and a backup from before the leap is restored. When the day really comes, it allows calls again. We have seen this only in simulation.

**The cause.** A restore closes the windows up to the present. The backup does not know that the log's time had gone further.

**The fix.** None is known.

**The test.** `TestADayThatWasSpentAheadOfTimeIsNotDealtAgainAfterARestore`, in `internal/quota/broker`, is expected to fail. Its control passes.
