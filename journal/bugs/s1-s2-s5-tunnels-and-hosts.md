# S1, S2 and S5: tunnels, and other spellings of a host

Fixed. A gate refuses `CONNECT`, and any host that could be read in two ways.

**Found by** the outside readers of bea300c.

**How it showed.** Through Caddy or HAProxy, an allowed `CONNECT` carried further calls to the API with no key and any `Tollgate-Tenant`, even after the key was revoked.
`Host: admin.example:80,shop.example` and `[admin.example]:80` were routed to `admin.example`, and passed a rule that forbade it.

**Cause.** The gate took `CONNECT` for a method like any other. It took the last member of a list in `X-Forwarded-Host`, where proxies copy the caller's own `Host`. And it let any word stand in brackets.

**Fix.** `readFacts` and `readHost` refuse all three, so every front does, whatever the proxy's config. `CONNECT` stays in the schema, so saved rules still compile.
The three configs and both clients refuse them too, for gates that are not yet upgraded. Three more holes of the kind were found by reading, and closed:

- The Go middleware passed on `Upgrade: h2c`, which an h2c handler behind it would take. Like the proxies, it now passes on only an upgrade to WebSocket.
- Express cuts a host at its first colon, so the gate did not see the rest of `shop.example:80@admin.example`. The middleware now checks the header itself.
- With `trusted_proxies`, Caddy keeps a client's `X-Forwarded-Host`. The config now sets that header.

**Tests.** `TestNoTunnelOrOddHostPassesAProxy` runs the real nginx, Caddy and HAProxy twice: with an older config before a real gate, and with the shipped one before a gate that allows all.
See also `internal/policy/host_test.go`, `client/middleware_test.go` and `client/typescript/test/alone.test.ts`.

**Cost.** No API behind Tollgate can serve `CONNECT`. A chain of proxies that appends another host to `X-Forwarded-Host` now gets 400, and its last proxy must set the header instead.

**A second reader** tried other spellings of a host and of a tunnel against the code and the configs, and found none that passes. But a chain of proxies that each repeat the same host was refused, though it used to work. Such a list is taken again: `TestAListOfHostsCountsOnlyIfTheyAreAllTheSame`.
Whoever picks a member gets the host that was judged.

**A third reader broke that.** nginx 1.22 sends `Host: shop.example,shop.example` to its default server, which may be `admin.example`, while the gate judged `shop.example`. With a config that lacks our check of the host,
that passed a rule which allows only the shop. nginx refuses a space in `Host`, so a list now counts only if a space follows each comma. Both tests have the case. A chain that appends with a bare comma gets 400.
