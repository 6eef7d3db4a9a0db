# UE5: behind nginx, HAProxy and Caddy, a body ran as another tenant's call

**Fixed behind those three, as far as [at the gate's proxy](px14-anothers-answer.md). Open behind Traefik.** Envoy has not been run.

**Found by** an outside test of the connectors.

**How it showed.** Alice, who may not `DELETE`, posted a body that spelled a `DELETE` with `Tollgate-Tenant: bob`, to a handler of Python's `http.server` that read no body. The API ran it as Bob in 20 calls of 20 behind each proxy. Nobody got its answer.

**Cause.** Since [T3](t3-one-call-many-times.md) the configs never tell the API to close, which can cut its answer short. PX14's fix had gone only into the gate's proxy.

**Fix.** Each config says `Connection: close` with a body that begins with a word or has `HTTP/` in it, and with one that has a length and that it cannot see. The same script then ran none of 20.
A chunked body reaches the API from HAProxy and Caddy behind its chunk's size, which is no call.

| Proxy | What it sees | Cost |
|---|---|---|
| nginx | A body that is in memory | It keeps a body of up to 1 MB there, where it wrote one of over 16 KB to a file. |
| HAProxy | What has come, after up to 250 ms for the first byte | A call whose body is late waits that long for the API. A call with a body gets no upgrade. |
| Caddy | A body of under 100 KB | Every longer one that has a length says "close". |

An API that is told to close, and leaves a long body unread, can cut its own long answer short. That is visible. We did not time the search.

**What failed.** HAProxy's `wait-for-body` gives 408 to a body that is late, so the script waits instead. Caddy does not try a matcher's conditions in order, so a search of a body that it had not read failed the call.

**Traefik** removes `Connection` after every plugin and middleware, and no setting of its transport adds it. That is from reading: we tried nothing there. Its plugin could only refuse such a body, which a correct API must get.

**Tests.** `TestProxiesLetNoBodyRunAsACall` failed before, and is expected to fail at Traefik. `TestProxiesSayNoCloseWithAnOrdinaryBody` guards JSON and forms.
