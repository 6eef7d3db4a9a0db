# The first audit: attacks

**This page is a record, and decides nothing.** It lists the attacks of the first audit, what each achieved, and how it was fixed.

The first half was done from the documents alone, against five regions on loopback. The second half was done with the
code open. Times are from a busy shared machine, before and after on different loads: read them as sizes only.

No attack got a wrong decision from a gate, or wrote policy without the role for it. One got calls past a proxy, one
read with a revoked token, and three let one tenant stall the others.

## Found and fixed

| Attack | Before | After | Test |
|---|---|---|---|
| `Upgrade: h2c` through Caddy, to an API that answers 101 | Unchecked bytes reached the API. | The offer is removed. | `TestProxies` |
| `Forwarded` and `X-Real-Ip` through nginx and Caddy | They reached the API (seen with Caddy). | Removed. | `TestProxies` |
| `Tollgate.Tenant` or `X.Forwarded.For` through the reverse proxy | It reached the API, and some servers take a dot for a hyphen. | Removed, and by Caddy too. | The proxy's test in `internal/front`, `TestProxies` |
| `?a;b` through the reverse proxy | The API got no query. | It gets the query whole. | The same |
| 50 limits on one call, through nginx | 502 | 256 work. | `TestProxies` |
| Send an admin request's headers, revoke its token, send the body 2.5 s later | 200, with the tenants | 401 | `TestARequestHeldOpenDoesNotOutliveItsToken` |
| 20,000 rules with arithmetic for one tenant, and then one call | Another tenant's check waited 390 ms. | Under 10 ms | `TestACostlyCallStepsAsideAndGetsTheSameAnswer`, `TestABudgetNeverChangesAnAnswer` |
| 350 rules, each a set of 4,000 numbers, in one edit | Gates were `stale` for 0.4 to 1 s. | 400 for a tenant's token. From root it is saved, and no check was `stale`. | `TestATenantsTokenWritesOnlySoFast` |
| `context has a.a.a…`, 80 long | 5 µs a byte to compile, so 15 s for one edit | Invalid | `TestValidateSaysWhereAndWhy` |
| 100,000 rules of 16 KiB (from the code; not run) | 1.6 GB of text at every gate, and in `Explain` | 16 MiB a tenant, compiled in parts | `TestATenantsRulesAreOnlySoLong` |
| Many rules under the same few paths (from the code; not run) | Each insertion moved megabytes for each path. | A rule joins one large crowd at most. | `TestARuleJoinsOneLargeCrowdAtMost` |
| 60 edits at once from a tenant's token, each revoking its own key 1,000 times | An operator's revocation took 3.5 s. | 0.25 s | `TestATenantsTokenWritesOnlySoFast` |

These were refused for no reason of safety, and now work: a port or brackets in `X-Forwarded-For`; a session with no body,
or `"900"` or `900.0` for its life; an admin POST with no content type, or curl's default; tenants and rules named with
spaces, accents or `|`, and up to 256 bytes; limits named with `/ @ +`. One claim was false: an empty `Tollgate-Amount`
is a 400, and `docs/rules.md` said that it counts as absent.

### Costly rules: the options

- **Refuse them when they are put.** What a call costs depends on which rules share its facts, and gates file rules
  in the order that they meet them. Any bound that a keeper could work out would refuse large, well-indexed tenants too.
- **Answer 503 past a budget.** Simple, but a valid policy would then never work.
- **Step aside** (chosen). The budget only decides where a call runs, so a poor estimate costs time and not an answer.
  The fronts already had a way to wait. The price is a subtraction for each test.

The wrong guess was that an edit's bytes bound its cost. For each byte, compiling took from 0.02 to 5 µs, and the worst
cases but one were in cedar-go folding constants, for rules that no call might ever reach. Without them the worst is 1 µs.

## Held

| Aim | Tried |
|---|---|
| An allow without a key | Missing, empty, 257 bytes, tabs, other schemes, two `Authorization` headers; another key's session, a mangled or ended one; a revoked key after a restart of everything. |
| Past a rule | Dot segments, `//`, `%2F`, `%25`, `;`, `#`, bad UTF-8, absolute URIs, lower-case methods, junk and zones in addresses. |
| From a stale region | Checks, sessions and `/readyz` in a cut region, 2 s after a revocation. |
| Over a limit | Limits of 0 to 1,000, put and used at once from one region. On `tollgate dev`, 27 extremes of limit, window and cost, and a limit of 5 deleted and put back 30 times: 5 allowed. |
| The gRPC port | Ten messages to each service: 200,000 empty calls, false lengths, 900,000 nested groups, a repeated field, a 5-byte address, noise. |
| Without the role | 34 requests under each of three roles: another tenant's keys (in either case of hex), rules, limits, quota, `Explain` and page tokens; rules for all; backups; members. A revoked token on a cut keeper gets only `Status`, as documented. |
| Smuggling | Two lengths, a length with chunks, a length of 2⁶⁴, bare LF, folded headers, requests inside bodies, HEAD, CONNECT, h2c. 30 pipelines of 200 mixed requests, some of which wait, in pieces of 1 to 60,000 bytes and half closed: every answer, in order. |
| Secrets | Keys, a session's secret and admin tokens are in no node's folder or log. |
| The lab | 20 faults in odd orders; SIGTERM with nodes paused, cut and dead; the folder reused, and refused to a second `up`. |

## Strict on purpose

- A check without `X-Forwarded-For` is a 400. The peer's address is a proxy's, and a rule might trust it.
- Only nine methods are known. `PROPFIND` and `QUERY` get 400, so WebDAV cannot stand behind a gate.
- 16 KiB of headers and of body. The parser also refuses an absolute target, a blank line before a request and chunk
  extensions, which RFC 9112 would take. No proxy in `deploy/` sends them.
- Deleting a rule or a limit of an unknown tenant is an error, since the tenant is probably misspelt.
- A key that begins or ends with a space cannot be sent in a header.

## Open, or unchecked

- **A tenant's token is not a sandbox.** Its calls with costly rules delay other tenants' costly calls, and it can claim the
  id of a key that nobody has put yet. (Its keys had no cap, and an admin had no pace: [booking.md](../decisions/booking.md) closed both.)
- A fresh small limit gives one region little at first: 1 of 10 a minute, or 14 of 1,000 an hour, and then `share_empty` for
  a round trip.
- A `forbid` on `Key::"ID"` in upper case, or on `hasTag("Name")`, is valid and never matches.
- Not attacked: a gate's certificate on the lanes (only read; it has tests and fuzz targets), OIDC, TLS listeners, the
  console, and Envoy itself. The second check of a token has no test for imports and backups.
