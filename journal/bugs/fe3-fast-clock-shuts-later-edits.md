# FE3: one fast clock shut every window that was tightened later

**Found by** reading the [fences](../superseded/fences.md), which had caused it. Seen only in simulation.

**How it showed.** A gate's clock was a day ahead as a minute's limit was lowered. The gate was replaced. Another limit was then lowered, and allowed nothing.

**Cause.** A statement says nothing of windows that have ended by its sender's clock. Every gate that opened a fence repeated that time in all its later statements.

**Fix.** A gate repeats it only up to the end of that fence's last window. A window that ends by then can still be shut.

**Test.** `TestAClockThatWasFastAtOneEditShutsNoLaterWindow` failed before.

**Cost.** None that we know of.
