# TL7: the proxies' configs refuse more than they must

Fixed, but for answers with no length behind Caddy 2.6.

**Found by** an outside test that sent the same traffic through the configs of 0.2.0 and the new ones, before their release.

**Cause.** Each refusal was the simplest that prevented its fault, and was wider than the fault.

| How it showed | Fix |
|---|---|
| HAProxy refused all gRPC. | A connection for each call avoids [both](px12-cancelled-grpc-stream.md) [faults](px13-large-grpc-calls.md), so none is refused. |
| HTTP/1.0 got 505. | Only a 2xx with no length is refused. |
| A steady upload was cut at 60 s. | A body earns time by its length. HAProxy's `timeout server` also counted during the upload, so only the inner hop keeps it. |
| Caddy cut a slow answer or a quiet stream after a long body, or after a `DELETE` with none. In 2.6 the cut stream looked whole. | The bound is on reading the body, and no longer on the API's silence. |

Each refusal that stays has [one setting that lifts it](../../docs/proxies.md#what-is-refused).

**What failed.** Passing only small, whole gRPC calls: large answers still made calls run twice. Windows of 16 KiB and 1 MiB did not cure that, nor did removing our filter.

**What is left.** After a failed read, Caddy 2.6 returns no error and runs no further handler, and `buffer_responses` drops the error too. So by its source, a config can only refuse an answer with no length, or take the risk.

**Tests.** `TestTheBoundOnABodyCutsNothingElse`, `TestOneSettingPasses…`, `TestProxiesCarryGRPC` and `TestOddCallsAtEveryFront`.

**Cost.** A caller that pads its body [gains time after a revocation](px16-body-after-a-revocation.md). Caddy 2.6 holds up to 1 MiB of each upload in memory, so the API cannot answer the start of a short chunked body before its end.
