# T7: the clients took a stall of their own process for a gate's silence

**Fixed.**

**Found by** a tester of the clients, on real processes.

**How it showed.** A server with our middleware was stopped for 2 s, four times, beside healthy gates. With one gate, the Go client then refused 426 calls of 1,472, and the TypeScript client 3 of 776. With affinity and four gates, Go refused 19.

**The cause.** On waking, a client looked at its timers before it had read the answers that were waiting. The Go client then ended its stream, and refused new calls too until it had dialled again.

**The fix.** If the Go client's own tick comes over half a timeout late, calls in flight get that time back. The TypeScript client waits in three steps, of which a stall can swallow only one.
`TestAStallOfTheApplicationIsNotTheGatesSilence` and "a stall of the application is not taken for a gate's silence" failed before.

**The cost.** After such a stall, a gate that really is silent is given up as much as one timeout later.
