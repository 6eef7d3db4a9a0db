# UJ3: two Go middlewares that described one key lost its session

**Fixed.** It is a case of [UE2b](ue2b-second-go-middleware-loses-the-session.md) that [the fix for UH8](uh8-session-goes-with-another-key.md) had opened again.

**Found by** an outside test of that fix.

**How it showed.** One `describe` took the key from a cookie, for the site's middleware and for a route's. The call was allowed, and its handler had no session.

**Cause.** The session was carried before `describe` ran, and taken back if the key then differed from the one in the headers.

**Fix.** A middleware keeps the key that it really presented. The next carries the session again once its `describe` has named that key.

**What failed.** Carrying it only after `describe` was simpler, but hid the session from `describe`.

**Test.** `TestTwoMiddlewaresThatDescribeOneKeyShareItsSession` failed before.

**Cost.** None that we saw.
