# TW1: a limit charged calls that it did not match

**Intended since 0.4.0,** for [the reasons here](spelling-escapes-a-limit.md).

**Found by** an outside record of requests, checked against every promise.

**How it showed.** Once a limit on `/users/ann` was spent, `/users/ann.lee` got 429. So did another case of a path, and `HEAD` under a limit on `GET`.

**Cause.** [A fix](spelling-escapes-a-limit.md) had limits match every spelling.

**Fix.** That was undone for 0.3.0, but for a method that a call names itself in `_method`.
