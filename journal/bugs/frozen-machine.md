# A gate whose machine was frozen decides on its old policy for up to 1.9 s

**Open, and no fix keeps the other promises.**

**Found by** reading, after [a hypervisor froze a test machine](early.md). We have not reproduced it on a real machine with every clock frozen.

**How it shows.** A gate's machine is frozen with all of its clocks, a key is revoked, and the machine wakes. The gate allows the key for the rest of its lease, unless its feed brings the revocation first.

**Why no fix is possible.** Take one gate that was frozen for an hour, and another that was not, each with the same lease left. Let a call reach both before any message from a keeper does. They hold, and have heard, the same.
The second must decide the call without asking another region, so the first decides it too. The same goes for a clock that runs slow: a gate has nothing but its clocks by which to measure silence.
A shorter lease would only shorten the harm, and make gates `stale` in shorter cuts.

**Test.** `TestAGateThatWakesAllowsNoKeyThatWasRevokedWhileItSlept` is expected to fail. It plays the freeze in virtual time, which it does not move. Its control is a pause through which the clocks run.
