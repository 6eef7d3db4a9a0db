# CO5: a keeper that starts on a nearly full disk hangs

**Fixed.**

**Found by** an outside test of the log.

**How it shows.** A keeper stopped for a full disk, and was started again. It took a whole core, did not answer `/livez`, and ignored SIGTERM until there was room.

**Cause.** `pebble.Open` flushes the write-ahead log, and tries that for ever. `openDisk` has no listener for background errors.

**Fix.** `pebble.Open` cannot be interrupted, so the keeper exits with 1 at a background error while it opens the log, and says why. It does the same if a later flush finds the disk full.

**Test.** `TestOpeningTheLogGivesUpOnAFullDisk`, in internal/replog, opens the log in a process of its own.

**Cost.** A passing error of the disk at the start takes a restart.
