# UE2: a second Express middleware took a live session for none

**Fixed.** The Go middleware had the same bug, UE2b.

**Found by** an outside test of the middlewares.

**How it showed.** With one middleware for the app and one on a route, the handler got no session's id, and a rule that asks for a session gave 403.

**Cause.** The first middleware removes every `Tollgate-*` header, and the second read the call from what was left.

**Fix.** The session and the version token are kept beside each allowed request, where a later middleware reads them and a handler does not.

**Test.** "a second middleware presents the session and the version that the caller sent", in `alone.test.ts`.

**Cost.** A second middleware that asks another cluster, or about another key, now presents a session and a token that are not meant for it, and may refuse the call. Its `describe` can return `{ session: undefined, minVersion: undefined }`.
