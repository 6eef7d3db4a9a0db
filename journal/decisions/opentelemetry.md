# OpenTelemetry

**Decision, which stands:** a check looks only at the last character of `traceparent`. If the trace is sampled, it queues what it decided, and another goroutine
makes the span with the OpenTelemetry SDK, at a bounded rate. [The guide](../../docs/opentelemetry.md) says what is sent.

## The problem

A gate's checks allocate nothing and take no lock of the gate's. Behind an instrumented proxy every call has a `traceparent`, and few are sampled. And any caller can set the sampled flag.

| Option | |
|---|---|
| The SDK's middleware, or `tracer.Start` in the check | It parses the header and makes a context for every call, sampled or not, and the gate's own servers have no `net/http` request to wrap. |
| Write OTLP by hand | It has no dependencies, and leaves retries, headers, TLS and compression for us to write. |
| **The SDK behind a queue** | The check copies a few strings, as it does for the decision log. The span gets its times afterwards. |

These were weighed and not measured against each other. `hotpath_test.go` holds an unsampled call to no allocations with tracing on.

With `wrk` on 32 connections to one gate, two runs of 5 s each gave 91,000 and 98,000 checks a second with no `traceparent`, 98,000 and 101,000 with an unsampled one, and
102,000 and 105,000 with every call sampled. The machine was very busy, so that shows only that any cost is within the noise. Of a million sampled calls, 24,000 got spans, and the
receiver had all of those. With no collector, 15 s more of the flood grew the gate from 119 to 149 MB.

Spans have a queue of their own, so that a flood of them cannot push decisions out of the log. It is read at `spans_per_second`, so one tenant's flags cannot take a core from the others.
The allowance is not divided among tenants, since all that one can take from another is spans.

Protobuf refuses a string that is not UTF-8, so one caller's path could have cost a whole batch. Such bytes are replaced.

The test's receiver is the Collector's own `otlpreceiver`, built from `tools/otlpsink`. That is a module apart, so the product does not depend on the Collector.

## Where a check's traceparent comes from

This adds to [the manual](../../docs/opentelemetry.md).

| The check comes by | Its `traceparent` is |
|---|---|
| `/v1/check`, or Envoy's `ext_authz` | The header of the call being checked, if the proxy passes it on. |
| The gate's own reverse proxy | The call's header. It goes on to the API unchanged, so the API's span is a sibling of the gate's. |
| The batch stream | `CheckCall.traceparent`. In the Go client that is `Call.Traceparent`, which the middleware takes from the request. |
