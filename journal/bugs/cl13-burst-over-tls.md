# CL13: a burst of checks over TLS was charged twice

Fixed.

**Found by** an outside test of the clients. Of 1,000 checks from Node, over 600 were allowed by both of two healthy gates.

**Cause.** Each call made its own handshake. The client's own work outlasted its timeouts, so it turned to the next gate.

**Fix.** At most 32 calls to a gate are begun and not yet written (departures.ts), and a timeout starts when its call's turn comes. If one times out unwritten, all that wait move on.
We rejected `maxSockets`, since calls that a gate holds would then keep others waiting.

**Tests.** "a burst begins only a few handshakes, and gives up a silent gate together", and "calls that a gate holds keep no other waiting".

**Cost.** In a burst, a call can take its wait for a turn beyond `timeoutMs`.
