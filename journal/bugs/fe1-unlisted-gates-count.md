# FE1: an enforced short window leaves out what an unlisted gate had counted

**Fixed,** from format 10.

**Found by** reading the [fences](../superseded/fences.md). Seen only in simulation.

**How it shows.** A gate that has just started allows 60 calls of a shadow, and dies before a roster lists it. The shadow is enforced at 100, and the window passes that.

**Cause.** Only the gates of the roster answer for an edit, or count as missing.

**Fix.** A gate that the roster lacks allows a shadow's call only under a notice in the log, as [a front in arrears](rc4-shadows-dropped-counts.md) does. It calls the notice paid once it is listed.

**Tests.** `TestAShadowsCallIsAllowedOnlyWhereTheLogCanLookForIt` shows the gate's part, and `TestAShadowsCallsAtAGateThatWasNeverListedCount` that the notice keeps the bound.

**Cost.** A gate that starts while the log has no leader gives 503 to calls of shadow limits, as it does to those of enforced ones.
