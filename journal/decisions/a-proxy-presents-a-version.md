# HAProxy presents the highest version that its gates have answered

**This stands.** The other proxies cannot, so behind them a client with no token [can still see an older version](../bugs/p2-roaming-client.md).

**The problem.** A proxy changes gates for its client. A key that one gate has called revoked could be allowed by the next, for up to 2 s.

**The mechanism.** HAProxy keeps one number for all its threads, and raises it with `set-var(…,iflt)` before the script sees the gate's answer. The script sends it as `Tollgate-Min-Version`.

| Case | What happens | Why |
|---|---|---|
| A gate is behind, or cut off | It says `version_ahead`, and the next gate is asked. | It must not answer from the past. |
| The only gate that had the version dies | The gates are asked again, each with a wait of 2 s. | A healthy gate gets the version within that time, so no call fails. Waiting in the first round would delay calls by 2 s at a gate that is cut off. |
| A restore lost the version | The refusal carries a higher one, and the script asks again. | The client presented nothing, so `version_lost` would be wrong. |
| The cluster is made anew, with lower versions | Calls get 503 for about 5 s. | A version is presented only if a gate has answered at it in the last 5 s. By then every gate with a lease has it. After that, nothing is presented until HAProxy is reloaded. |
| The client has its own token | Only that one is sent. | A higher one would hide that the client's was lost in a restore. |

**What we did not do.** Resetting the number when it expires would race with a thread that raises it. At first a session's version was not noted, lest every check wait for it. That was [a bug](../bugs/tr1-haproxy-ended-session.md).
Two HAProxies share nothing, and a reload forgets the number. We did not measure the cost.

**A wrong guess.** `res.hdr_val` keeps 32 bits, so a version of 2^40 was read as 0. The test now uses such versions.

**Where it cannot be done.** The configs of nginx, Caddy, Traefik and Envoy have no variable that outlives a call. nginx would need njs, Caddy a custom build, and Envoy a filter with state that its workers share.
Traefik's plugin could keep the number, but it is off by default, and the second round would mean writing ForwardAuth again.

`TestHAProxyNeverShowsAClientAnOlderVersion` plays each row against stand-ins for gates.
