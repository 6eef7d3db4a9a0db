# UK3: an outer Go middleware that named another key took the session from the inner one

**Fixed.** It is a case of [UE2b](ue2b-second-go-middleware-loses-the-session.md) that [the fix for UJ3](uj3-described-key-loses-the-session.md) had opened again.

**Found by** an outside test of that fix.

**How it showed.** The outer `describe` charged each call to the site's key. The inner middleware decided the caller's key with no session, so an expired one got 200.

**Cause.** A middleware kept only what it had presented, and then removed the headers.

**Fix.** It keeps both what the headers said and what it presented, each under its key.

**Test.** `TestAnOuterMiddlewareThatNamesAnotherKeyLeavesTheCallersSession` failed before.

**Cost.** One more value in such a call's context.
