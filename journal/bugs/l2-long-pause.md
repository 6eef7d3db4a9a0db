# L2: a keeper that was paused for over a minute exited when it woke

Fixed. The limit on a write, and on applying a batch, counts only time in which the process ran (`replog/stall.go`).

**Found by** the outside readers of bea300c.

**How it showed.** A keeper that was stopped inside a write exited on waking, and blamed its disk. **Cause.** One timer of a minute fired before the finished write could stop it.

**Fix.** The minute is sixty timers in a row, so a pause uses up only one. A reading found three more faults nearby.

- The limit on applying covered a whole batch, so a keeper that caught up on many costly entries could exit. Each change in a batch now adds a second.
- A keeper whose state was stuck said that it was leaving, and then waited for ever for the stuck call. It now exits, as it does when the log's disk is stuck.
- The log's Pebble was opened in its newest format, so an upgrade of that library would have barred going back. The present format is now named. `TestTheLogStaysInAFormatOfPebblesThatEarlierReleasesRead` holds it. With a copy of Pebble that had one format more, it failed without the fix and passed with it.

**Tests.** `TestAPauseIsNotTakenForAStall` and `TestAKeeperExitsIfItsStateIsStuckAndNotIfItIsBusy`. **Cost.** A state that hangs in a large batch is given longer. Its keeper gives up the lead within seconds all the same.

A second reader read the timers and their races with `stop`, and found nothing.
