# FE1: an enforced short window leaves out what an unlisted gate had counted

**Open.**

**Found by** reading the [fences](../decisions/fences.md). Seen only in simulation.

**How it shows.** A gate that has just started allows 60 calls of a shadow, and dies before a roster lists it. The shadow is enforced at 100, and the window passes that.

**Cause.** Only the gates of the roster answer for an edit, or count as missing.

**Fix.** None was tried. A gate could have a listed one count its shadows' calls until it is listed itself.

**Test.** `TestAShadowsCallsAtAGateThatWasNeverListedCount` is marked as a known failure.
