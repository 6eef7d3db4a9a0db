# TJ1: a listener's own guard was skipped

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** A WebSocket that the listener's guard would have refused got 101, since the app's guard had allowed it.

**Cause.** [CL9's fix](cl9-websockets-pass-express.md) took two guards with one `describe` to ask the same. But the facts can change between them, and so can `keyHeader`.

**Fix.** The second guard reads the original headers and describes the call again. It is skipped only if the call is the same.

**Test.** "an app's middleware decides the upgrades under its path, once", in `alone.test.ts`.
