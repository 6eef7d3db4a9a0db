# K1 and K5: a stranger's connections kept nodes and operators out

K1 is fixed. K5 is fixed for silent connections from any address, for floods that can be told from the operator, and for the `tollgate` command and the TypeScript admin client with the cluster's `ca.pem`. It is open for other clients under a flood that is just like them: see "What remains".

**Found by** our own reading (K1) and our own flood of handshakes (K5). Both were already known when the outside readers of bea300c reproduced them.

**How it showed.** Under 20,000 silent connections a second, a restarted keeper never rejoined (K1), and an operator 100 ms away could not revoke a key (K5).

**Cause.** `handshake.Limiter` holds 1,024 connections that have not authenticated, and closed the oldest whoever had sent it. An honest handshake takes a round trip, and so was always the oldest.

**Fix.** The limiter serves the port for nodes, the admin port, the gRPC port and the reverse proxy. It now closes a connection of the most numerous kind, from the most crowded network.
A kind is how far a connection has come (silent, begun or answered, by the kernel's own counts), and whether its address has authenticated before.
Going by address alone would fail against many addresses, and behind a load balancer. Ranking the kinds would let a stranger pass for the highest, and push out all the others.
On Linux the ports also set `TCP_DEFER_ACCEPT`, so a connection that says nothing stays in the kernel for its first second. The admin port does not: the kernel
releases those in no order, and `TestSilentConnectionsLockNoOperatorOut` holds that port to closing the oldest.

A node also *knocks*: its TLS hello offers one more protocol, which is a hash of the authority's certificate. No handshake sends that certificate, so a stranger cannot copy the knock without `ca.pem` or a tap.
Handshakes that knock wait in a limiter of their own, where not even whole hellos from the same address can push them out. Older releases pass over the knock, and are served without one.

The `tollgate` command knocks at the admin port in the same way, if it is given `ca.pem`. Its word is another hash, so a tap on an operator's network does not give away the nodes' knock.
`TestAFloodOfHellosDoesNotPushOutACommandThatHasTheAuthority` failed before. It costs a second limiter, so the port may hold 2,048 connections that have shown no token. The TypeScript admin client knocks too, which `alone.test.ts` shows.

**Tests.** `TestStrangersJustLikeANodeCannotPushOutItsHandshake` shows the knock, and `TestAlone_AFloodFromAnOperatorsOwnAddressDoesNotPushItOut` the real admin port. `TestAFloodPushesOutOnlyItsOwnConnections` has nine floods: from one address, from whole networks, from everywhere, and from the peer's own address.

**Cost.** A new connection takes a few more allocations, and one that is pushed out takes a system call. Other systems than Linux go by addresses alone.

**What remains.** Callers of a gate, other clients of the admin API, and anybody who uses plain HTTP have no knock. Thousands of whole TLS hellos a second from such a peer's own address still push it out. So do those from everywhere, if the port has not seen the peer's address since its node started.
Nothing in a first flight tells such a stranger from them, so a port with bounded memory must close some of each, and `TestAFloodThatIsJustLikeAnOperatorDoesNotPushItOut` is expected to fail.
We considered closing connections at random, and sparing the young ones. Each lets only a small part of the honest ones through such a flood, and the first loses some to floods that now cost none.
We then tried a third way in a copy of the limiter, in virtual time: a connection that would be closed gets half a second more, if one of some extra places is free. A peer that needs 300 ms got through a flood of 5,000 a second in 10% of its tries
with 256 such places, and 41% with 1,024. At 20,000 a second it got through in 2.5% and 10%. So twice the memory still refuses most honest calls, and we left it out. No way can do much better:
if each of R connections a second needs a place for T seconds, and nothing tells them apart, then M places serve at most M/(R×T) of them.
At any port, a flood that outruns the processor fills the kernel's queue, and delays everybody.

**A second reader** read the limiter for a flood that ranks above an honest peer, a loop that does not end and a cycle of locks, and found none. What remains is as stated above.

**Another reader** ran the command with and without `ca.pem` against keepers of both releases, a reverse proxy and a TLS tunnel that knows no ALPN, and all worked. It knocks only for the first four certificates of its file.
