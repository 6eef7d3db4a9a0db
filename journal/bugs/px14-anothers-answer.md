# PX14: one tenant got the API's answer to another's call

Fixed. At the gate's proxy, a call with a body is the last on its connection to the API.

**Found by** an outside test of the connectors.

**How it showed.** Alice sent a body that spelled a call, to a handler of Python's `http.server` that read no body. The API ran that call, which no gate had decided. Bob got its answer, and Alice then got Bob's.

**Cause.** Both paths shared a connection after a `POST`, and the stock path after any body. Only the API knows whether it read a body.

**Fix.** No call follows a body on a connection, so the stock path shares none, and the fast path no longer keeps any for 90 s.
If the body [begins like a call](ui3-close-hides-a-broken-answer.md) or has `HTTP/` in it, the API is also told to close, so that it runs nothing more. The stock path judges by its first read, of up to 1 KiB.
It says "close" unseen if the call has `Expect`, or if its body does not begin within 250 ms. A call with a body gets no upgrade.

**What failed on the way.**

- We rejected sharing within a tenant. The hidden call can claim any `Tollgate-Tenant`, and its sender's next call would get the answer.
- We first said "close" with every body. That brought back [an old fault](t3-one-call-many-times.md): Go's server then leaves the body unread, and its reset cut an answer of 2 MB short.

- We then tried saying "close" whenever the stock path had not seen the whole body. That stopped the API that reads only a body's start. But a harmless body of 20 KB then told the API to close,
  which is the same fault for correct APIs, so we undid it. Nothing stops an API that ignores "close", short of refusing honest bodies: a correct API must get the same bytes, and a proxy cannot tell the two apart.

**Tests.** `TestABodyIsNeverTakenForACall` failed before. `TestALongAnswerToAnUnreadBodyIsWhole` failed with the first fix. `TestAnAnswerToAnUnreadUploadArrives` guards a short answer.

**Cost.** Each call with a body takes a connection. With the client, the gate and the API on three busy cores, small `POST`s fell from about 31,000 a second to 13,000. Calls with no body stayed at about 31,000.
An `https` API also costs a handshake for each, which we did not time.

**What is left.** Such an API can still run a hidden call if it ignores `Connection: close`, or if its handler reads part of a body on the stock path and leaves the rest. Nobody gets that answer.
And a long answer can be cut, visibly, if the API was told to close and left a long body unread. HAProxy [now shares no connection](px1-haproxy-hides-a-dropped-call.md) either.
`TestNoAPIRunsACallThatWasHiddenInABody` and `TestALongAnswerToAnUnreadBodyThatBeginsLikeACallIsWhole` are expected to fail for these. See also [OC2](oc2-stock-path-always-says-close.md).
