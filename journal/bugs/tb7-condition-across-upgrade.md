# TB7: after `upgrade finish`, a condition missed the edits made before it

**Found by** an outside test of the fixes. An edit that had been overtaken was refused before the finish, and saved after it.

**Cause.** Edits leave no stamps before format 10, and no stamp was taken for no change.

**Fix.** The step into format 10 notes its version, and the log refuses any condition older than that.

**Test.** `TestAnEditThatWasOvertakenIsRefusedInEveryFormat`.

**Cost.** An `apply` that runs across the finish must be run again.
