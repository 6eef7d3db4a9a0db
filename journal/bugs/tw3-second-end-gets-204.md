# TW3: a second end of a session got 204

**Fixed,** unless both ends are in one entry of the log, or the gate had to send the second twice.

**Found by** an outside record of requests, checked against every promise. 0.2.0 has it too.

**How it showed.** A session was ended in one region. A second end went to a gate that had yet to hear of that, and got 204 in place of `session_invalid`.

**Cause.** The gate judged the end by its own copy, and the log confirms an end that changes nothing.

**Fix.** The gate already watches for the version at which the session ends. If that is before the version of its first try, it answers `session_invalid`.
After a second try it cannot tell another's end from its own first, so that still gets 204.

**Test.** `TestAnEndOfASessionThatAnotherHasJustEndedIsRefused` failed before.

**Cost.** None.

**The test of what is open.** `TestASecondEndIsRefusedThoughItIsSentTwice`, in `internal/gate`, is expected to fail.
