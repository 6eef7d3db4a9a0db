# An allowed call gets 502 if the API reloads just as it arrives

**Open.**

**Found by** the measurements of [the gate's proxy](../decisions/fast-proxy.md#ordinary-servers).

**How it shows.** Three reloads of nginx under steady calls cost 2 `GET`s of 8,750.

**The cause.** The API closes a connection that the proxy has just used again. The proxy cannot tell whether the API ran the call, and [must not send it twice](t3-one-call-many-times.md).

**The fix.** The only cures are to repeat calls, or to dial for each.

**The test.** `TestAnAPIThatReloadsAsACallArrivesCostsNoCall`, in `internal/gate/front/proxy`, is expected to fail. Its control passes.
