# A second reading of the judges that changed for 0.4.0

Where a promise changes, its judges may change by that much and no more. This is a reading of the edits to the lab's judges, and of the tests that lost lines, from 526698ad to e352ed93.
Four edits went further, and are mended. One of them hid a bug. No older scenario's file changed, nor did `lab/spendable`. Tests that were deleted whole with formats 8 and 9, or with the middlewares' guards, were mostly judged by their names.

## Loosened by too much

| Edit | What was lost | Now |
|---|---|---|
| `8-keepers-first` and `9-keepers-first` only had to be refused. | Nothing showed that the documented recovery opens a killed keeper's disk. | Both were recovered by 0.3.0 and saved, and must meet their old bars. In format 8 that showed [a bill that never comes](../bugs/format-8-gates-awaited.md) unless the gates are recovered too. |
| The tests of shadows that lack counts went with format 9. | A migrated cluster still refuses to enforce those, and the one check left passed either way. | Both tests are back, and the saved clusters must refuse. |
| Every ordinary call got three tries at every front. | A fault in half of the calls would pass seven times in eight. Empty chunked bodies had only a `POST` left. | One try, but for bodies behind Caddy and Traefik, and calls that a bare proxy may refuse. Three rows are back. In 29 passes of the table, no call needed a second try. |
| The test of calls hidden in bodies ran only at nginx. | The new design gives this guard up, but the hole is an open bug, and had no test. | It runs at every proxy, and is expected to fail at Caddy, HAProxy and Traefik. |

[That hole](../bugs/ue5-body-runs-as-a-call-behind-proxies.md) is an exception to "no call reaches the API undecided or with a forged identity", for an API that leaves a body unread. Behind HAProxy, and for short bodies behind Caddy, 0.3.0 had closed it. The changelog says so.

## The promise behind proxies

| Part | Its tests, none of them loosened |
|---|---|
| Nothing undecided | `TestProxies`, `TestProxiesLetOnlyAGatesAllowThrough`, and each middleware's own |
| No forged identity | `spoofing` in `TestProxies`, the row on trailers in `TestCallsAtEveryFront`, and each middleware's own |
| WebSockets | `TestProxiesCarryAWebSocket`, and `sockets.test.ts` for Express. A new row sends a handshake with no key, and one that claims a tenant, to every other front. |
| `CONNECT` | `TestNoTunnelOrOddHostPassesAProxy`, and each middleware's own |
| Never twice | `TestProxiesDoNotRepeatACallThatTheAPIDropped`, and the row on dropped calls. A middleware sends nothing. |

Envoy's config is still only read, and never run.

## Called for

| Edit | Why it is fair |
|---|---|
| Bounds on bodies and streams, `_method` in bodies, and uploads that are answered early | These are the withdrawn promises. The gate's own proxy keeps its rows, and the recorder still sends it such uploads. |
| A half-closed call is not tried at Caddy. | Bare or with our config, both releases ran 20 calls of 20, and gave each an empty 200. |
| `--none-missing` in restores | It gives the old behaviour, which those tests are about. `restore.txtar` tests the hold. |
| No JWT is checked before a replay. | Gates must now answer `stale` then, which is checked. Every token is still checked after it. |
| A saved bucket may give one call fewer than it had left. | 0.3.0 does the same on two of its three saved clusters, with no migration. One call more still fails. |
| The store's digests of formats 8 to 10 | No release after 0.3.0 applies those logs: a migration refuses one with an unapplied end. With real programs, a keeper of format 10 was killed just after a revocation. Five times in five it was refused, recovered and migrated, and the key stayed revoked. |
| The log's tests and transcript | An election comes 50 ms sooner, and the waits follow the new beat. The deleted tests ran older formats. `restart.pml` is the same model without `CLEAN_STOP`. |
| Costly rules have a negation. | The new index would have made them cheap, and those tests empty. |

## A bucket that has run dry

The verifier counts a bucket's seconds as over the limit until the central bucket is full again. No promise's change asks for that, but it is sound: which calls fit then depends on which were refused before.
The calls that leave `first_time` are judged by their sum in `over_share`, and no check of a promise reads the mark. One record of `real` (scale 0.004, 45 s, one gate a region) was judged both ways:

| | Calls within their limits | Of those, refused | `first_time` | Buckets' `over_share` |
|---|--:|--:|--:|--:|
| Old rule | 334,567 | 2,688 | 99.196% | 91.5% |
| New rule | 334,142 | 2,654 | 99.205% | 91.6% |

So it gives about 0.01 points, which is a tenth of what a bar of 99.9% allows. A result between 99.90% and 99.91% should be judged both ways.
`plans` has no buckets, and `merchants` is barred by `of_central`, so neither changes. Of the older bars, it can touch only `counts` in `plans-buckets` and `million-tenants`. The other new rule, that a call which was never sent has failed, is stricter.
