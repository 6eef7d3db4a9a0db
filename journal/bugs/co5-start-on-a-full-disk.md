# CO5: a keeper that starts on a nearly full disk hangs

**Open.**

**Found by** an outside test of the log.

**How it shows.** A keeper stopped for a full disk, and was started again. It took a whole core, did not answer `/livez`, and ignored SIGTERM until there was room.

**Cause.** `pebble.Open` flushes the write-ahead log, and tries that for ever. `openDisk` has no listener for background errors.

**Suggested fix, untried.** Give up at a background error, as the state's Pebble does.

**Test.** `TestOpeningTheLogGivesUpOnAFullDisk`, in internal/replog, is expected to fail.
