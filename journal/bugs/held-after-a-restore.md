# After the restore of an old backup, a short outage held the log's time

Fixed in format 8. A leap that an operator has answered for, by a restore or by `time confirm`, no longer counts towards the ten days that the log follows by itself.

**Found by** the outside readers of bea300c, by reading.

**How it showed.** A reading found it. After the restore of a backup over ten days old, a stop of over a minute in the next half hour left the log's time held until an operator confirmed it.

**Cause.** All leaps on probation counted towards `maxOutage`, and the restore's own had used it up.

**Test.** `TestAShortOutageAfterTheRestoreOfAnOldBackupIsNotHeld`, which also holds older formats to what they did. **Cost.** Three fields that are new in format 8. The restore of an older backup behaves as before.

**A second reader** ran 20,000 random histories of outages, confirmations and restores against a model. The time was held just when the leaps that nobody had answered for passed ten days.
