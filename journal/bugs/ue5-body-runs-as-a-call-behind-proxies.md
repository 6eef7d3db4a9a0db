# UE5: behind nginx, HAProxy and Caddy, a body ran as another tenant's call

**Fixed behind nginx. Open behind Caddy, HAProxy and Traefik,** since the configs [no longer look at bodies](../decisions/from-the-head.md). The fix below is that of 0.3.0. Envoy has not been run.

**Found by** an outside test of the connectors.

**How it showed.** Alice, who may not `DELETE`, posted a body that spelled a `DELETE` with `Tollgate-Tenant: bob`, to a handler of Python's `http.server` that read no body. The API ran it as Bob in 20 calls of 20 behind each proxy. Nobody got its answer.

**Cause.** Since [T3](t3-one-call-many-times.md) the configs never tell the API to close, which can cut its answer short. PX14's fix had gone only into the gate's proxy.

**Fix.** Each config says `Connection: close` with a body that begins with a method in capitals and a path. The same script then ran none of 20.
A chunked body reaches the API from HAProxy and Caddy behind its chunk's size, which is no call.

| Proxy | What it sees | Cost |
|---|---|---|
| nginx | A body that is in memory | It keeps a body of up to 1 MB there, where it wrote one of over 16 KB to a file. One of 930 KB takes 5.5 ms of CPU, and took 3. If you allow longer ones, raise `client_body_buffer_size` too. |
| HAProxy | What has come, after up to 250 ms for the first byte | A body that is later than that is sent with "close". A call with a body gets no upgrade. |
| Caddy | A body of under 100 KB | Not timed. |

**What failed.** We first said "close" with any body that began with a word or had `HTTP/` in it, and with any that the proxy could not see. That left no hole behind Caddy, but it
[lost uploads](ui1-close-loses-an-upload.md), [stalled nginx](ui2-nginx-searches-every-byte.md) and [made half of an answer look whole](ui3-close-hides-a-broken-answer.md), all with correct APIs. We judged those worse.
HAProxy's `wait-for-body` gives 408 to a body that is late, so the script waits instead. Caddy does not try a matcher's conditions in order, so a search of a body that it had not read failed the call.

**What is left** besides is an API that ignores "close", reads a part of a body, takes a method in small letters, or [routes a path with no slash and a zero byte](uk2-hidden-call-with-no-slash.md).

**Traefik** removes `Connection` after every plugin and middleware, and no setting of its transport adds it. That is from reading: we tried nothing there. Its plugin could only refuse such a body, which a correct API must get.

**Test.** `TestProxiesLetNoBodyRunAsACall` passes at nginx, and is expected to fail at the others.
