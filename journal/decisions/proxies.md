# Getting a gate's answer through nginx and Caddy

**Decision, which stands.** We ship a config for each proxy, and test those very files. nginx carries every refusal as a 403 and then restores its status, and sends the gate a fixed list of headers. Caddy copies a header only if the gate sent it.

The tests run the shipped configs with only their addresses changed, and write requests byte for byte, since
an HTTP client tidies up the very paths and headers that an attacker would not.

**nginx and 429.** `auth_request` makes any refusal but 401 and 403 a 500. The usual cure is to catch the
500 and look at `$upstream_status`, but nginx then logs an error for every limited call, and a tenant over its
limit would fill the disk. We intercept inside the subrequest, answer 403 there, and restore the
status in one named location.

**Which headers reach the gate.** nginx cannot remove `Tollgate-Attr-*` by pattern, so it sends a fixed
list and nothing else. The price is that the gate never sees a repeated `Tollgate-Session`; only one reaches
it, and none reaches the API, so the two cannot disagree.

**Caddy and absent headers.** Caddy 2.6 leaves an unknown placeholder as it is. Our first config gave the API
`Tollgate-Session-Id: {http.reverse_proxy.header.Tollgate-Session-Id}` for every call without a session: one
session, shared by all. The test caught it because it checks for headers that must be absent. Guarding the
copy with `vars_regexp … .` and then `not vars … ""` both failed, as either matches a missing value. An
`expression` that compares with `null` works.

**`Connection`.** Caddy drops the headers that a client lists there, and does so after ours are set. So
the config reduces it to `upgrade` or nothing first.

## What stops each attempt

This adds to [the manual](../../docs/proxies.md).

| Attempt | What stops it |
|---|---|
| Claim an address, a scheme, a method or a path, in `X-Forwarded-*`, `Forwarded`, `X-Real-Ip`, `X-HTTP-Method-Override`, `X-Original-URL` or their like | The proxy overwrites or removes them. |
| Supply `Tollgate-Amount`, `Tollgate-Cost` or `Tollgate-Attr-*` | The gate does not get them. |
| Claim a tenant or a session, also as `Tollgate_Tenant` | The proxy removes the client's, and those of the first row, with any sign for a hyphen. |
| Claim a tenant in a trailer | The proxy drops trailers, or refuses the call. |
| Have our headers dropped by naming them in `Connection` | The proxy does not pass that list on. |
| Reach `/admin` as `//admin`, `/x/../admin`, `/admin;x` or `/%2561dmin` | The gate gets the URI as it came, and [refuses an ambiguous path](../../docs/rules.md). |
| Reach a host as `admin.example,shop.example` or `[admin.example]:80` | The gate refuses it. So do nginx, Caddy and HAProxy. |
| Tunnel with `CONNECT` or `Upgrade: h2c` | `CONNECT` is refused whatever the rules say. The only upgrade is a `GET`'s, to WebSocket. |
| Send the API a body with no key, as a preflight | It gets 413. nginx drops a body of one byte. |
| Send two keys | nginx or the gate refuses it. |

## Refusals that a page can read

This adds to [the manual](../../docs/checks.md).

`allow_preflights` also gives every refusal `Access-Control-Allow-Origin: *` and `Access-Control-Expose-Headers: *`, so that a page can read a 429 and its `Retry-After`. A page that sends cookies cannot.
