# X4: a second key, which no gate had checked, reached the API

**Fixed.** It is of the kind of [K15](k15-what-reaches-the-api.md), and matters to an API that reads the key itself, behind the gate's reverse proxy or a client's middleware.

**Found by** someone who was not recorded.

**How it showed.** A call with two keys gets 400. But with `key_header` set, a caller could send their own key in one header, and a revoked one in a form that the gate does not read and a lenient server does.
One such form is `Authorization: Bearer` with a tab, or Basic without its padding. Another is `X_Api_Key`, which CGI and WSGI servers take for `X-Api-Key`. A CORS preflight could carry either with no key at all.

**Fix.** A Bearer or Basic header in which the gate finds no key is removed, and so is any other spelling of the key's header. The TypeScript middleware already refused `Authorization` beside the key's header, and now removes it from a preflight.
The nginx, Caddy and HAProxy configs already removed both.

**Tests.** `TestAnUpstreamGetsNoKeyThatItCouldTakeForAnother`, `TestTheUpstreamGetsNoOtherSpellingOfTheKeysHeader`, `TestMiddlewarePassesOnNoKeyThatItHasNotChecked` and `alone.test.ts`.

**Cost.** No call is refused for it. `Authorization` with another scheme is still passed on unchecked, since an API may have a use for it. So go by `Tollgate-Tenant`.

**A second reader** found no honest header that is removed. `Authorization: Token KEY`, and a key with no scheme, do pass the gate's own proxy beside a good `key_header`. That is left, since removing them would break an API that signs its calls, and [checks.md](../../docs/checks.md) now says so.
A Node server's `upgrade` listeners also run before Express, where no middleware can reach them. [typescript.md](../../docs/typescript.md#websockets) now says so, and shows how to guard one.
