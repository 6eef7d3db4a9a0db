# UH8: a second Go middleware sent the first key's session with another key

**Fixed.** No release had it.

**Found by** an outside test of the fixes to the middlewares, on real processes.

**How it showed.** The outer middleware checked a platform's key and session. The inner one's `describe` set `call.Key` to a merchant's key. The call got 401 `session_invalid`, and passed without the session.

**Cause.** The fix for [UE2b](ue2b-second-go-middleware-loses-the-session.md) compared the keys before `describe` had run.

**Fix.** If `describe` changes the key, the middleware takes back the session and the version token that it carried over, unless `describe` changed those too (`takeBack`).

**Test.** `TestASecondMiddlewareGivesAnotherKeyNoSession` failed before.

**Cost.** A `describe` that changes the key cannot keep the outer call's session or token by setting the same value again.
