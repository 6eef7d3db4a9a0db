# The tests that changed with the listeners and held calls

**Two tests had lost some of their reach, and one helper retried too much. Those are mended. One guarantee was given up, and is now in the known issues.**
The reader wrote none of the changes, and compared each test with its text at e50cd542.

| Test | Change | Verdict |
|---|---|---|
| `TestACallIsNeitherRepeatedNorLostToAnIdleConnection` | None, but plain calls no longer take the path that it tests. | **Weaker.** The fast path has its own tests of "not repeated". It keeps "not lost" only if the API cannot have seen the call: [an idle timeout costs no `GET`, and a reload can](../decisions/fast-proxy.md#ordinary-servers). |
| `TestAConnectionForOneCallIsReset` | Likewise. | **Was weaker.** `TestALinkIsResetWhenItIsClosed` now holds the fast path to it. |
| `TestAKeysUseIsReportedAgainIfItsKeeperMayHaveCrashed` | It tells the reporter of the loss itself. | **Was weaker.** `TestAGateRepeatsAKeysUseWhenItsProofLaneEnds` uses a real gate, and fails without the line that tells. It also covers a key that only starts a session. |
| The other tests of `gate/limiter` and `gate/reporter` | Moved, onto a fake gate. | The same assertions and times, and none was lost. The mirror's part has a new test. |
| `stuck_test.go`, `slowwaits_test.go` | New names, and a wait for the queue to drain. | As strict. |
| `TestAStallIsNoOverload` | Rewritten for `backlog`. | As strict on stalls. Shedding may now begin after 200 ms, where it was 100, as designed. |
| `gateBefore` in `proxy` | Starts the whole server. | Stricter. |
| `FuzzQuery` and `FuzzCheck` in `envoy`, and the tests of `rpc` | New entry points. | As strict, and the host is checked too. |
| HAProxy's tests in `e2e` | They ask through SPOE. | As strict. The script alone, and the released config, are still run. |
| `anonymous`, nginx's stand-ins, the chart's values | More cases. | Stricter. |
| `decided` in `e2e` | None. It asked again after any 503. | **Was too loose.** It now does so only for `overloaded` with a JWT, or after a measured stall. |
| The verifier's *local* | Leaves out tenants that have had `waitMs`. | Fair, since it judges every older scenario as before. *Forward* is stricter. |
| The world of `quota`, and its table | Holds calls at edges. | Fair, since gates do. |

## On a frozen host

The new tests of the proxy, `backlog`, `rpc`, SPOE and holds passed with the race detector, on two cores that were frozen for about half of the time and for up to 2.45 s at once. None needed a change.
`TestProxies` ran with the race detector on a busy host, but was not frozen. The tests of `overload` have a clock of their own.

## What the tests had missed

Each of these now has a test that fails without its fix.

- A call ran twice if the API closed only its own half of an idle connection.
- A caller could get the API's second answer to another's `GET` with a body, or the answer behind a 1xx that had a body.
- A burst of 3,000 calls at the proxy was [partly shed](../decisions/http-overload.md#whom-to-spare), and [partly closed as strangers'](../decisions/fast-proxy.md#a-burst-on-new-connections).
- Bursts with silence between them added up to an overload.

## Held calls, by hand

These went through nginx, Caddy, Traefik, HAProxy by either way, and the gate's proxy, once each. Envoy itself was not run.

- A newcomer's 80 calls of a limit of 100 all passed within 0.4 s. Another tenant's calls passed meanwhile, in 115 ms at most.
- Of 90 calls whose key was revoked as they came, the region's 20 passed and the other 70 got 401.
- Bursts of 3,000, held or not, passed whole through SPOE and through the gate's proxy. In one more through SPOE, 94 allowed calls got HAProxy's own 503, it seems for want of a connection to the mock API.
- With its only gate paused or killed, HAProxy answered 502 to every call.
