# TL5: a download is cut by its session's expiry, or by nothing after its key's

Fixed.

**Found by** an outside test of the checks on open calls, before their release.

**How it showed.** At the gate's proxy, a download was reset when its session merely expired. And once its JWT had expired, neither a suspension nor a forbid ended it. The middlewares had the same two mistakes.

**Cause.** A download took `key_expired` for an allow. But that reason is given before the session, the suspension and the rules are tested, and an expired session has another.

**Fix.** The proxy judges a download's expiries as of its start. It keeps the session's expiry itself, since a gate forgets the session 10 s later.
A verification says `key_expired` just if an expiry, the key's or the session's, is all that is wrong. A middleware then stops presenting the session.

**What is left.** At a middleware, ending a session no longer ends a download whose key has already expired. Revoking the key does.

**Tests.** `TestADownloadOutlastsAnExpiryAndNothingElse`, `TestOnlyADownloadOutlastsItsSession`, and its twin in TypeScript.
