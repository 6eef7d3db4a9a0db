# A wrapped middleware refused the WebSockets of other servers

**Fixed once the middleware has had a plain call.** No release had it.

**Found by** an outside test of the clients.

**How it showed.** A second Express app in the process, with no middleware, gave its public sockets 401.

**Cause.** A hidden middleware was taken to serve every server that had an app.

**Fix.** It serves the servers that [have been seen to call it](ty3-wrapped-and-shown-guard.md), and those whose app has a handler that may pass a request and its response on.

**Test.** "a wrapped middleware decides the upgrades of the apps that wrap it, and of no other", in `alone.test.ts`.

**What is left.** Before its first plain call nothing says which server a wrapped middleware belongs to, so it decides for all. "a wrapped middleware that has had no plain call …" is expected to fail. A second app is also still refused if one of its handlers passes calls on to something else, and so is a second server whose listener has the same text as a guarded one's. We chose these refusals over an unguarded socket.
