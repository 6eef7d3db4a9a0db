# TO2: `replay` took back what an import had given

**Not cured: `replay` now names the keys.** A key was given an expiry, which a later import lifted. After a restore, that import and `replay`, the key was expired, with no warning.

**Found by** an outside test of the operator's tools.

**The cause.** A trail does not list an import's keys.

**The fix.** `replay` still takes the time or the scope, since the key may have been stolen. It names each such key, and says to repeat the import. We first had it exit with 3. That failed the runbook's own restore, whose import had none of those keys. A cure needs a record of each import's keys.

**The test.** The last part of `TestScripts/restore` failed first. A part of `TestARestoreAndAReplayLeaveCredentialsAsTheyWere` shows what is still open, and is expected to fail.

**The cost.** It also names keys that the import did not have.
