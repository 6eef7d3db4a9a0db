# PX2: a client's trailers pass Caddy and Traefik

Open.

**Found by** an outside test of the connectors.

**How it shows.** The API gets the trailer `Tollgate-Tenant: other`. Through Caddy that takes an empty chunked `GET`, or a preflight. Through Traefik it takes a chunked `GET` or `DELETE`. It harms an API that merges trailers with headers.

**Cause.** Go fills in the trailers once the body is read. Caddy's `@has_body` and Traefik's `read-first` read it before the request is copied.

**Suggested fix, untried.** Refuse those calls, or pass them on with no body.

**Test.** `TestNoTrailerPassesAProxyThatReadsTheBodyFirst`, expected to fail.
