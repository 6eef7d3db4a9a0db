# TA3: `replay` missed forbids that a key had gained

**Fixed.** After the backup a key was given a scope that a rule forbids. After a restore and `replay` it was allowed, with no warning.

**Found by** an outside test of the fixes.

**The cause.** `replay` supposed that fewer scopes always allow less, and ignored `replaces`.

**The fix.** It names each key that lacks a scope or a predecessor that it had, and exits with 3. It cannot give those back, since they may also allow more.

**The test.** The last part of `TestScripts/replay-policy`.

**The cost.** It also names keys whose scopes no forbid reads. So `TestScripts/race-replay` now expects status 3 in its second case.
