# U32: a transparent proxy that stops is taken for its gate's death

**Fixed, by [an urgent byte](#the-fix),** after one attempt that failed. [The lifeline](u26-usage-left-open.md) brought it. That lets bills go on after a gate is killed, with no write-off.

**Found by** someone who was not recorded.

**How it shows.** A proxy between a gate and its keeper dials from the gate's own address and port, and then stops. The keeper records the gate's death, so bills no longer wait for it.
If the gate reports again, they wait as before and nothing is lost. If it is cut off too, bills succeed without its last 15 s or so, and rise when it returns.
By reading, one that gets leases elsewhere and can report nowhere is waited for again only once its row has been deleted, after two minutes, and then only for its later calls.
An ordinary proxy or a translation of addresses does not do this, since the keeper sees another address or port.

**Cause.** The only sign of a death is a FIN from the address and port that the gate has named, and TLS does not cover a FIN.

**What we tried.** After the FIN the keeper wrote on the lifeline, and believed only a reset. That ruled out a proxy which closes half of its connection, but not one that stops.
Its system closes the socket just as a dead gate's would, so the keeper gets the same packets in both cases.

**What would work.** A gate and its keeper would have to find out beforehand that they do not share one TCP connection, which takes a new protocol. Or keepers could believe no lifeline, and then every kill of a gate whose name is not used again would need a write-off.

**Test.** `TestALifelineShowsNoDeathWhenATransparentProxyStops` is expected to fail. It shows the keeper's verdict, and `TestBillsStopWaitingForADeadGateOnlyIfItHadLittleLeft` shows what bills make of that. We have not run a real transparent proxy.

## The fix

A proxy copies a stream of bytes, and TCP's urgent data is not in that stream: a read skips it. So the gate sends one urgent byte after its hello, and the keeper believes a lifeline only if that arrives as urgent data. The test now passes, with a proxy that copies by reads and writes.

A firewall that clears the urgent flag puts the byte into the stream, and TLS then fails. A proxy that splices stops at the byte. Either way no death is believed, and the gate opens the lifeline again every few seconds. We ran only the second: through a proxy that splices, a gate made about one more connection each second, beside c367350c keepers, and its bills were exact.
A gate of format 8 sends no such byte, and is believed by its address as before.
