# The OpenAPI document, and a client for Node

**Decision.** grpc-gateway's generator describes the admin API, and `tools/openapi` converts that to OpenAPI 3 and joins it to a page written by hand for the gate's HTTP port.
The TypeScript client asks gates over HTTP, and keepers through Connect's own library. This stands.

## The document

| Option | |
|---|---|
| `protoc-gen-connect-openapi` | Made for the purpose, and our first choice. We could not obtain it. |
| grpc-gateway's OpenAPI 3 generator | It describes only methods with an HTTP annotation, and calls itself alpha. |
| grpc-gateway's OpenAPI 2 generator | With `generate_unbound_methods` its paths and JSON are exactly Connect's. kin-openapi converts it, and we replace its errors and drop the streams. |

A generated document can still be false, so `TestClients` calls every operation on five regions and has kin-openapi check each request and answer. It closes the
schemas first, so a field that the document lacks is a failure. The document does not express that a `Change` has exactly one field, except in words.

## The client

**HTTP, and not the batch stream.** Over HTTP a gate reads `Authorization`, and spells the headers and the problem body, so the middleware only passes them on.
Over the stream the client would need its own copy of all that, as the Go client has in `api/reply`. We did not build the stream to compare their speed.

**A gate that has failed is asked `/readyz` in the background,** and until that passes it is tried last. Letting calls try it again after a pause would be
simpler, but a gate that hangs would then cost some calls a whole timeout after every pause.

**Only some writes are sent twice.** `Apply` and `Undo` have an id. A second `CreateToken` would be told that the name is taken, by a token whose secret nobody has.
And once one try's outcome is unknown, the whole write's is, whatever a later keeper says: the first may still be on its way.

## When a keeper fails

This adds to [the manual](../../docs/typescript.md).

| Call | When a keeper fails |
|---|---|
| A read, `apply`, `undo` or `createKey` | It goes to the next keeper, for up to `timeoutMs` (30,000). A write takes effect once, since the client gives it an `id`. To retry beyond that, give it your own. |
| Any other write | It goes to the next only if it never left. |
| `import` and `backup`, which are streams | It begins at a keeper that is current. If that one dies it fails with `Code.Unavailable`, and the next call goes to the next keeper. Give it a `timeoutMs` of its own, or it waits for one that hangs in the middle. The batches of an import that were acknowledged stay saved, whatever the code. If its input throws, the earlier batches are acknowledged first. |
| `vouch` | It is about one keeper, so it needs a client with one URL. |
