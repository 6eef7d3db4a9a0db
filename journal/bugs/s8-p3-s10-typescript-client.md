# S8, P3 and S10: the TypeScript client hid a lost version, and misspelt tenants

Fixed.

**Found by** the outside readers of bea300c.

**A lost version (S8, P3).** After a restore, a call that presented a lost version was allowed, once the client had been told any higher one. The client sent only the higher of the two tokens.
Now, if the caller's is the lower, the client first shows it to the gate in a call with no key, as the Go client does. That spends nothing. It costs such a call a second request, which the gate counts as `key_unknown`.

**A tenant's id (S10).** A key of `café` was allowed as `cafÃ©`, because Node reads headers as Latin-1. `Answer.tenant` is now decoded as UTF-8.
The header `tollgate-tenant` that the middleware leaves on a request stays as Node would have read it from a proxy.

**A failure of `describe`.** The middleware reported it by `next(error)`, so a plain server whose `next` ignores its argument served the call unchecked. We reproduced that.
It now calls `next(error)` only for Express, and otherwise answers 500 itself.

**Tests.** Each has one in `client/typescript/test/alone.test.ts`.

**A second reader** read the second request against sessions, preflights and a change of gates, and found nothing.
