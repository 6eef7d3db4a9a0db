# A change waits over 10 s through two lame leaders

**Open.**

**Found by** [a fresh seed](three-seeds.md) of the simulation.

**How it shows.** The leader's links narrowed to 1,600 bytes a second, and it was deposed after 7 s. Its successor had been losing large messages, and lasted 3 s more. A change of 3,000 bytes was unsaved after 10 s.

**Cause.** By reading, each bad leader is found out only by its own trial, and the two trials add up.

**Suggested fix, untried.** Depose a leader with narrow links sooner.

**Test.** `TestAChangeIsSavedInTimeThoughANarrowLeaderHasABadSuccessor`, in lab/sim, is expected to fail. It plays the one seed, so it may also pass once the log changes. A direct story of the same two faults passed in each of 20 seeds.
