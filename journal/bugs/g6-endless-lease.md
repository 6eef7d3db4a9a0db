# G6: steps of the wall clock made a lease endless

**Fixed.** A gate counts at most an hour of any one step as time that has passed.

**Found by** the outside readers of bea300c.

**How it showed.** After its clock had gone to 1970 and back six times, a gate that was cut off went on allowing a revoked key.

**The cause.** Each forward step was added whole to the monotonic time, which wrapped below zero after 292 years. The last lease then lay centuries ahead.

**The fix.** An hour outlasts any lease, and it would take two and a half million such steps to wrap. It costs nothing.

**Test.** `TestStepsOfDecadesNeverTakeTheMonotonicTimeBack`.

A second reader checked by reading that a step of over an hour still ends every lease and leaves the believed time alone, and found nothing.
