# TN3: the old recipe charged a socket twice beside a `describe`

**Fixed. A second case is an upgrade step.**

**Found by** an outside test of the fixes.

**How it showed.** A limit of 10 allowed five sockets. And Socket.IO's sockets, with a key in their query, got 401 after the app's first plain call.

**Cause.** After [TJ1's fix](tj1-second-guard-is-skipped.md), a guard that added no facts seemed to ask about another call. [TJ6's](tj6-socket-io-hides-the-app.md) put the app's guard before Socket.IO's upgrades too.

**Fix.** The app's guards stand aside for a listener that has the recipe's own steps and a guard of its own. Our first fix, to skip a second guard that asked about the call as it was sent, [let sockets past a forbid](tq3-second-guard-is-skipped.md). An app that guards Socket.IO by itself must set `webSockets: false`.

**Test.** "an app's middleware decides the upgrades under its path, once", in `alone.test.ts`.
