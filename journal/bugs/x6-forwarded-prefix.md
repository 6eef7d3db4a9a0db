# X6: a client could tell the API another host or path prefix

**Fixed.** It is of the kind of [K15](k15-what-reaches-the-api.md).

**Found by** someone who was not recorded.

**How it showed.** Through nginx, Caddy and HAProxy, a client's `X-Forwarded-Prefix` and `X-Forwarded-Server` reached the API. A framework that trusts its proxy may put the first before the path, and take the second for the host.
No rule had seen either. We saw the headers arrive, and ran no such framework. The gate's own proxy already removed them.

**Fix.** The four configs remove both. `TestProxies` sends them, though not through Envoy.

**Cost.** If a load balancer of yours sets one for the API, delete its line from the config. A config that was copied earlier needs the two lines added.
