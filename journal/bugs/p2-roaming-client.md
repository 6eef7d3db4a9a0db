# P2: a client with no token sees an older version at another gate

**Open, and it cannot be fixed while gates decide by themselves.** A client must send `Tollgate-Min-Version` to be sure of going forward when it changes gates. Our clients do, and so do the shipped HAProxy and Traefik, each [for all of its clients](../decisions/a-proxy-presents-a-version.md).

**Found by** the outside readers of bea300c.

**How it shows.** With no fault, a client that goes round the regions is told `key_revoked` at one gate, and is then allowed at the next. The step back is at most 2 s, [now that gates show only confirmed versions](g2-p7-unconfirmed-versions.md).

**The argument.** Some gate A is the first to answer at a new version. Suppose that a gate B is then still deciding at the old one. Delay every message to B, and let the client go from A to B.
Its call carries nothing that it had from A, so B cannot tell this from a run in which A has not yet answered, and gives the old version. So B must have stopped before A starts, or must ask somebody before each answer.

**We checked the ways round it.**

- *Ask before each answer.* That is a round trip to another region on the path of every call.
- *Stop every gate, and then start them at the new version.* B hears that it must stop, and can go on only when it hears that all have stopped. That is a round trip between regions without answers for each version,
  and there are 50 a second. Gathering versions makes the pauses fewer, but calls still wait on other regions in each. A gate that is cut off must be waited out, so all the others pause for up to a lease.
- *Switch at an agreed time.* The time must be a lease ahead, so that a gate which has not heard of it has stopped by then. Every change would take 2 s, which leaves a revocation no margin.
  With clocks that differ by ε, each gate must also hold its calls for 2ε at each switch. Our tolerance of 25 ms makes that 50 ms, against a promise of 5. And the promise would rest on clocks, which it now does not.
- *Have the client carry something unawares,* such as a cookie. That is the token again, and few API clients return cookies.

So the argument holds, with one refinement: trusted clocks would do, at those prices. It does not cover two gates of one region, which could ask each other within a millisecond or so.
That would put a message on the path of every call, and a gate that died would stop its neighbours for a lease. We did not try it.

**In proxies.** Traefik's plugin keeps the version, as `TestTraefikNeverShowsAClientAnOlderVersion` shows. That covers one process, until it restarts. nginx would need njs, and Caddy a build of its own. Neither was tried.

**Test.** `TestAClientWithNoTokenNeverGoesBackWhenItChangesGates` is expected to fail.
