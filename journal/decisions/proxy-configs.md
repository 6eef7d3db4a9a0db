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
