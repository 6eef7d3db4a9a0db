# UB4: express-rate-limit got an app's public WebSockets refused

**Fixed, and never released.**

**Found by** an outside test of [TY3's fix](ty3-wrapped-and-shown-guard.md).

**How it showed.** With that library in `use`, and our middleware only under `/api`, a socket at `/public` got 401.

**Cause.** The library passes on just its three arguments, so it was taken for a wrapper of our middleware.

**Fix.** A handler that catches its callee's errors is not taken for one.

**Test.** "a library's catcher of errors is not taken for a wrapper of the middleware", in `alone.test.ts`.

**Cost.** Our middleware, if it is both inside such a catcher and on a route, is known there only after its first plain call.
