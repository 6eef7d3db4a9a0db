# UE12: an expiry cut a download whose Content-Length Node had added

**Fixed.**

**Found by** an outside test of the middlewares.

**How it showed.** Behind the Express middleware, `response.end(buffer)` of 40 MB gave a slow reader 3.9 MB once its session had expired. It was whole if the handler set the length itself.

**Cause.** `response.hasHeader` does not know of a length that Node adds.

**Fix.** `hasLength` also reads the head that was sent.

**Test.** "a download whose length Node added outlasts an expiry, but not a revocation", in `alone.test.ts`.

**Cost.** That head is in `_header`, which Node does not document. Without it such a download would be cut again, visibly.
