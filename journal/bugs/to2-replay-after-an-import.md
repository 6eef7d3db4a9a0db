# TO2: `replay` took back what an import had given

**Fixed for a trail that is listed after the import.** A key was given an expiry, which a later import lifted. After a restore, that import and `replay`, the key was expired, with no warning.

**Found by** an outside test of the operator's tools.

**The cause.** A trail does not list an import's keys.

**The fix.** As the trail is listed, each record gets the present state of its keys that an import has put since (`importedSince`), and `replay` goes by that. It needs no new format.
We first had `replay` exit with 3 after any import. That failed the runbook's own restore, whose import had none of those keys.

**The test.** A part of `TestARestoreAndAReplayLeaveCredentialsAsTheyWere` failed before.

**The cost.** Listing the trail reads each key that a record put or expired. A copy of the record from before the import lacks the mark. `replay` then still takes the time or the scope, names the key, and says to repeat the import.

**The test of what is open.** `TestAnEarlyCopyOfAnExpiryTakesBackNoImport`, in `internal/cli/replay`, is expected to fail.
