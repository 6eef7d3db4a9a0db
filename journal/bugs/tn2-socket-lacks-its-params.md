# TN2: a WebSocket passed a forbid on a parameter of its path

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** A guard at `/accounts/:id` made attributes of `params`. A plain call got 403, and a socket 101.

**Cause.** [TJ2's fix](tj2-old-recipe-meets-the-new-guard.md) gave `describe` empty `params`.

**Fix.** Each guard gets the parameters and the `baseUrl` of its own mount.

**Test.** "an app's middleware decides the upgrades under its path, once", in `alone.test.ts`.
