# TW1: a limit charged calls that it did not match

**Fixed, and never released.**

**Found by** an outside record of requests, checked against every promise.

**How it showed.** Once a limit on `/users/ann` was spent, `/users/ann.lee` got 429. So did another case of a path, and `HEAD` under a limit on `GET`.

**Cause.** [A fix](spelling-escapes-a-limit.md) had limits match every spelling.

**Fix.** That is undone, but for a method that a call names itself in `_method`.

**Test.** `TestALimitMatchesOnlyTheSpellingThatIsWritten`.

**Cost.** The older bug is back.
