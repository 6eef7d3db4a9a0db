# UC1: a sign in a multipart boundary hid `_method`

**Fixed, and never released.**

**Found by** an outside test of [UB1's fix](ub1-boundary-of-stars.md).

**How it showed.** With `boundary=abc{x` and a body that used `--abc`, a Flask API ran a `DELETE` past a forbid.

**Cause.** Werkzeug ends a bare value at the first sign that no token has, and we searched for the whole.

**Fix.** A bare boundary ends there too. Every server's boundary begins with that.

**Test.** Two rows of `TestAMethodIsFoundHoweverABodyIsWrittenAndCut` failed before.

**Cost.** A bare boundary that has such a sign near its start is searched for by a short text, which a file may also hold.
