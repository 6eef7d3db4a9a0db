# UE2b: a second Go middleware takes a live session for none

**Fixed.**

**Found by** an outside test of the middlewares, on real processes.

**How it showed.** With one middleware for the app and another on a route, a call with a live session reached its handler with no session id. Under a rule that needs a session, it got 403.

**Cause.** The first middleware removes every `Tollgate-*` header, and the second read the call from what was left. It lost `Tollgate-Min-Version` in the same way.

**Fix.** The request's context keeps the session and the token as they were sent. A later middleware takes them from there if the call still has the same key (`carrySession`), also after its `describe` ([UH8](uh8-session-goes-with-another-key.md)).

**Test.** `TestASecondMiddlewareSeesTheSessionAndTheToken` failed before.

**Cost.** One more value in the context of a call that has a session or a token.
