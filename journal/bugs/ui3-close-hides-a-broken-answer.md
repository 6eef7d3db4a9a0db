# UI3: told to close, Jetty's broken answer arrived as a whole 200

**Fixed,** but for bodies that could be a call. No release had it.

**Found by** an outside test of [the fix for UE5](ue5-body-runs-as-a-call-behind-proxies.md).

**How it showed.** The body was `select * from payments`, and Jetty 9.4 failed after row 100 of 200. The client got a proper end in 10 calls of 10, behind nginx, HAProxy, Caddy 2.11 and the gate's proxy.

**Cause.** Each said `Connection: close` with a body that began with a word. Jetty then ends its answer by closing, and not with a last chunk, so a proxy cannot tell a break from the end.

**Fix.** The word must be followed by a path, or the body must break off before that shows. The gate's proxy also still says it with a body that has `HTTP/` in it. The same script then showed none.

**Tests.** `TestTextThatIsNoCallDoesNotTellTheAPIToClose` and `TestProxiesSayNoCloseWithAnOrdinaryBody` failed before.

**What is left.** A body that could be a call still meets this. So does one that begins over 250 ms late, behind HAProxy or the gate's proxy, and one with `Expect` at the gate's proxy.
