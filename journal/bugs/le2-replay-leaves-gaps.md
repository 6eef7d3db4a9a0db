# LE2: `replay` left out forbids, lockdowns and reserved scopes

**Fixed.** After a restore and `replay`, a tenant's forbid, a lockdown, a reserved scope and the end of a session were all undone, with no warning.

**Found by** an outside test that followed other tests' leads.

**The cause.** `replay` had cases for some kinds of change, and passed over the rest.

**The fix.** Package `cli/replay` has a case for every kind. It repeats a change that can only refuse more. It names a thing that may allow more and cannot safely be put again, and exits with 3. We did not have it repeat everything, since a trail may hold a thief's edits.

**The test.** `TestScripts/replay-policy` failed first. `TestEveryKindOfChangeHasACase` fails for a new kind.

**The cost.** A tenant's forbid comes back as an operator's, and `replay` says so. It exits with 3 more often.

**Sessions.** No trail says which were ended, so `replay` ends them all, once for each restore. A restore alone still brings them back. Users must start new sessions, as those who began after the backup already had to.
That holds [in every format](tm3-second-replay-ends-new-sessions.md). `TestARestoreAndAReplayLeaveCredentialsAsTheyWere` failed before, and also shows that a second `replay` spares new sessions.
