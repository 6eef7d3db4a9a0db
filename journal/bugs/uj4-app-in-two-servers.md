# UJ4: a server that wraps an Express app opens WebSockets with no key, if another serves that app directly

**Open.** It is a case of [TY3](ty3-wrapped-and-shown-guard.md), and we tried no fix of its own.

**Found by** an outside test of the middlewares' fixes.

**How it shows.** The app listens on one port, and a second server calls it from a function. There, three upgrades of three with no key got 101. That lasts until the second server has had a plain call.

**Cause.** The middleware counts as found once any listening server has its app, so it is not taken to be hidden in the other.
To guard every server whose handler is a function would [refuse other programs' sockets](ty6-wrapped-guard-refuses-other-servers.md).

**Test.** "a server that wraps an app is guarded though another serves that app directly" is expected to fail.
