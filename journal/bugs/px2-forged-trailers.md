# PX2: a client's trailers pass Caddy and Traefik

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** The API gets the trailer `Tollgate-Tenant: other`. Through Caddy that takes an empty chunked `GET`, or a preflight. Through Traefik it takes a chunked `GET` or `DELETE`. It harms an API that merges trailers with headers.

**Cause.** Go fills in the trailers once the body is read. Caddy's `@has_body` and Traefik's `read-first` read it before the request is copied.

**Fix.** Traefik's plugin, which is now always on, drops trailers, and gives a preflight no byte of body. Caddy drops a body only when it changes a method to `GET` or `HEAD`, so such a call is made a `POST` and changed back.
That cannot be done for `OPTIONS`, so Caddy shows one to its own second listener, which answers 400 if it has trailers.

**Tests.** `TestNoTrailerPassesAProxyThatReadsTheBodyFirst` and `TestOddCallsAtEveryFront`.

**Cost.** A round trip on loopback for each `OPTIONS` behind Caddy.
