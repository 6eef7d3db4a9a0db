# TK4: on slow links, a shadow with `per` gives 503 while a gate pauses

**Open.** It came with the last part of [RC4's fix](rc4-shadows-dropped-counts.md), which we kept since that bug exceeded a limit.

**Found by** an outside test of the fixes.

**How it shows.** With round trips of up to 300 ms and the counting gate paused for 1 s, 2 calls were refused in one run, and 100 in a noisy one.

**Cause.** By reading, the 900 ms for the log's notice count from the call's arrival, and the lost hop uses up part of them.

**Suggested fix, untried.** Send the notice as soon as the hop is slow.

**Test.** None yet.
