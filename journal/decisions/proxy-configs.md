# One config for each proxy, for its old and its current version

**This stands,** but for all that guarded bodies and streams, which [was withdrawn](from-the-head.md). Each config loads unchanged in Debian's build and in the current one, and the same tests run all six. Envoy's was only read against its API.

## Gates whose addresses change

nginx 1.22 looks up an upstream's names once, and 1.27.3's `resolve` stops it from loading. A name in a variable works in both, and nginx tries each of its addresses in turn. It keeps no connections and has no `least_conn`, and it needs a DNS server's address, so it is a switch.
HAProxy has a `resolvers` section, Envoy `STRICT_DNS`, and Caddy and Traefik look a name up when they connect. The test moves a gate under a DNS server of its own. Traefik cannot be given one, so its test edits the watched file.

## Traefik

ForwardAuth takes one address, so checks return to a second entry point that spreads and retries them. Dropping gates that are not ready hid their reason behind Traefik's own 503, so a `failover` service turns to all of them when none is ready.

ForwardAuth can give an allow's headers only to the API. A plugin of 30 lines moves them to the answer. Traefik finds a local plugin only under its working folder, and a router whose plugin is missing serves nothing, so it is a switch.

## nginx checks once

nginx runs `auth_request` again after an internal redirect, and charged such a call twice. The check's location now returns at once if a gate was asked before. That would empty the variables, so each is set to itself followed by the gate's header, one of which is always empty.
A recent nginx keeps connections to an upstream by default, and `keepalive 0` does not load in 1.22. `keepalive_requests 1` works in both.

## nginx and an empty key

`$http_authorization` is the same for an empty header and for none, in `if`, `map` and `proxy_set_header`. So an empty key was anonymous, where it should get 401.

| Option | |
|---|---|
| A module that sees the difference | SSI's `echo` does, but a check has no body. Perl and njs are not in every build. We tried neither. |
| Pass the client's headers on with the check | A gate would believe the client's facts. |
| The same, to a path at which the gate believes only the key | That needs a second copy of the check's headers, from which an operator's facts would be missing. |
| **For a call with no key, first show a gate the headers, and decide nothing** | Chosen. It costs those calls a round trip. An older gate answers 404, which also means "none". |

A gate reads 16 KiB of headers. With more, apart from cookies, the call is taken to have no key, since otherwise honest anonymous calls would fail.

## Envoy

| Setting | What its API says | Now |
|---|---|---|
| `retry_policy` under `envoy_grpc` | Only xDS streams honour it. | It is under `grpc_service`, and avoids the gates already tried. |
| No `circuit_breakers` | 1,024 requests and 3 retries at once. | 100,000 of each. |
| `STATIC` | It takes no names. | `STRICT_DNS`. |
| No `internal_address_config` | Before 1.33 a private address is internal, and may ask for retries. | No client is. |
| No route `timeout` | An answer is cut off after 15 s. | Only silence ends one. |
| No `normalize_path` | Its default is to change. | It is stated. |
| `append_action` in a check's answer | The field `append` is false by default there. | The gate sets `append` for `RateLimit`. |

## Notes on each proxy

This adds to [the manual](../../docs/proxies.md).

### Behind a load balancer

Give nginx `set_real_ip_from`, HAProxy `accept-proxy` or `http-request set-src`, and Traefik `proxyProtocol`. Set `trusted_proxies` in Caddy's `asking` snippet,
or add `x-forwarded-for` to Envoy's `allowed_headers`, and for either set the gate's `trusted_proxies`. If the balancer ends TLS, have the proxy send the API `X-Forwarded-Proto: https`.

### nginx

nginx writes a shorter problem body of its own, since `auth_request` drops the gate's. Every `location` that serves the API needs the lines of `location /`, and one with an `add_header` of its own inherits none of the config's.
A call is checked once, even after `X-Accel-Redirect` or `error_page`. Of a repeated `Tollgate-*` header, 1.22 passes on the first.

nginx cannot tell an empty key from none. So for a call with no key it first shows a gate the client's headers, without cookies, at `/nginx/empty-credential`. That decides nothing, and costs one more round trip. If those headers are over 31 KiB, the call gets 400.

### Caddy

Caddy asks with `reverse_proxy`, since `forward_auth` cannot try a second gate. It opens a connection for each check, since [a race in 2.6](https://github.com/caddyserver/caddy/pull/7859) could send a kept one's checks to the API.
That is cheapest through `http_socket`, and dearest with `public_tls`. Remove `keepalive off` only if your Caddy has the fix. If another server answers at a gate's address, the check is repeated once, and then goes to the next gate or gets 503.

Caddy also listens on port 7479, where it answers its own checks in place of a gate that is down. Keep that listener on loopback.
If your gates have `public_tls`, change it to `https://:7479`, and add `tls CERT KEY` with a certificate for 127.0.0.1 from the gates' authority. Turn TLS on in the `dialling` snippet, since each preflight is shown to that listener too. Otherwise a call that meets both a 503 and a dead gate gets 502.

### HAProxy

HAProxy asks the gate's `spoe` listener, in HAProxy's own protocol. If that brings no answer or a 503, a Lua script asks each gate in turn over HTTP. A call goes on only if one of the two allowed it.
The script costs two to three times the CPU, and it takes every call while no gate has `spoe`.

List the API's servers in `listen to_api` and `backend api_grpc`. Any process in HAProxy's network namespace can reach `to_api` unchecked.
Calls pass through HAProxy twice, so that one which the API drops gets a 502 and is not repeated by its client. So clients get two fifths of the global `maxconn`, and past as many calls in progress a call gets 503. The config counts those with `track-sc2`.
The buffers are 64 KiB, to hold the headers of a tenant with many limits.
Through SPOE a gate is sent all of the client's headers, cookies too, except false facts. For gates with `public_tls`, add `ssl ca-file FILE` to both `default-server` lines.

### Traefik

The config needs the plugin in `plugins-local/`, which Traefik runs from its source. Traefik spreads checks through a second entry point, on port 7479, which must stay on loopback. Leave `trustForwardHeader` off, or a client could name the path that is decided. It has no Unix socket to a gate. A call must arrive within `readTimeout`, which the config raises to 10 minutes.

### Envoy

Envoy uses the gate's `grpc` listener, since the HTTP mode of `ext_authz` would turn a 503 into Envoy's own error. A Lua filter removes a client's forged headers and its trailers, so the build must have Lua, as the official ones do.
