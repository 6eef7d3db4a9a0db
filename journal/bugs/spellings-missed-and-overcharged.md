# Spellings: two were missed, and all were charged for

**Fixed.** No release had it.

**Found by** an outside test of the fixes to rules and issuers.

**How it showed.** `/admin.tar.gz` and `/admin/.json` passed a forbid on `/admin`. And a pattern that took 257 steps as it was written took 760, or 1,017 if it had a capital, so saved rules could outgrow a call's budget. Both were leads from reading, which unit tests bore out.

**Cause.** Only the last extension was taken off, and each spelling was searched by itself.

**Fix.** A path is also read without all of its extensions, as Spring's suffix patterns do, and without a last `/.json` or the like, as a router that Rails or Django's REST framework has mounted there does. We ran none of those servers. Other hidden files, such as `/admin/.gitignore`, are not spellings.
One search now serves all spellings, and of a pattern's written and folded forms only one is run.

**Tests.** `TestAForbidHoldsInEverySpellingAndNothingThatAllowsIsWider` and `TestSpellingsTakeNoMoreSteps`.

**Cost.** A forbid that tests the path or the method in the condition of an `if`, or compares two conditions, is still run twice. A rule's weight does not count its second form.

**The test of what is open.** `TestAForbidThatTestsThePathInAnIfIsRunOnce`, in `internal/policy/rules`, is expected to fail: the forbid takes 516 steps, and 258 as it is written.
