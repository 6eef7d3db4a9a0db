# A window that was spent ahead of time is dealt again after a restore

**Open, and no fix is possible in general.**

**Found by** [our review of the log's time](../decisions/log-time.md).

**How it shows.** The clocks run a day ahead, and that day is spent. They are put right, and a backup from before the leap is restored. When the day really comes, it allows calls again. We have seen this only in simulation.

**The cause.** A restore closes the windows up to the present. The backup does not know that the log's time had gone further.

**Why it stays.** Take two clusters with the same backup. One leaps a day ahead and spends that day, and the other does not. Both lose their keepers' disks and restart their gates, and are restored at the same true time.
Every node then holds and hears the same in both. The second must deal tomorrow, and the leap may have been of any length, so no span of closed windows is right in both.
A gate that outlives the restore could be a witness, which we did not build. The calls were really made on the earlier day, so the later one's true calls stay within its limit.

**The test.** `TestADayThatWasSpentAheadOfTimeIsNotDealtAgainAfterARestore`, in `internal/quota/broker`, is expected to fail. Its control passes.
