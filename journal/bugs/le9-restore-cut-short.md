# LE9: a restore that was cut short left an empty cluster

**Fixed.** A restore's input ended early, or it was killed while it converted an old backup. The keepers then founded an empty cluster.

**Found by** an outside test that followed other tests' leads.

**The cause.** The folder `restoring` keeps a keeper from starting. It was deleted on any error, and made only after a conversion.

**The fix.** It is made before the backup is read, and stays until the keeper has a state. A keeper that is refused because it is a standby, or its region was retired, keeps no mark.

**The test.** `TestAKeeperDoesNotStartFromARestoresFirstReadUntilItSucceeds` failed first. On real processes gates answered `stale`, and the next restore succeeded.

**The cost.** After a restore of a wrong file, the keeper does not start until a restore succeeds or the folder is deleted. Its message says so. The test that a bad backup leaves nothing now wants just that empty folder.
