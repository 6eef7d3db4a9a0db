# nginx and Envoy passed on a caller's own `Tollgate-*` headers

Fixed in Envoy's config, which has not been run, and in part behind nginx.

**Found by** a review of the known issues.

**How it showed.** A caller sent `Tollgate-Decision` or `Tollgate-Role`, and the API got it. No rule sees such a header, but an API might believe all that have our prefix. Envoy also passed a request's trailers to a gRPC API.

**Cause.** Both configs removed headers by name.

**Fix.** A Lua filter in Envoy removes each such header but the four that the gate sets, and all trailers. nginx now also removes the names of a check's request and answer.

**What is left.** Without a module, nginx can neither list a call's headers nor remove them by prefix. A gate could look at them, as it does for an empty key, but nginx could then only refuse the call.
That would add a round trip to every call, and refuse callers that work today, so we did not try it.

**Tests.** `TestProxiesShowTheGateWhatItReadsAndNoFacts`, and `TestProxiesRemoveACallersUnknownHeadersOfOurs`, which is expected to fail at nginx.
`TestEnvoySamplesScriptRemovesACallersHeadersOfOursAndTrailers` runs Envoy's script on a stand-in for a call.
