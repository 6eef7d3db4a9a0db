# TG1 and TG2: behind HAProxy, a check waited more than once

**Fixed** behind HAProxy and Caddy. nginx and Traefik still repeat a caller's wait.

**Found by** an outside check of clients' records against the promises.

**How it showed.** With one of two gates paused, some calls took 4.1 s against a bound of 3 (TG1). With four gates and a version that never came, a `Tollgate-Max-Wait` of 2 s took 10 s (TG2).

**Cause.** SPOE and the script each have a health check of a gate, so a call could wait for it in both. And each gate was given the caller's whole wait.

**Fix.** After SPOE, the script ranks a gate behind the others if its SPOE server is down. It gives each gate only what earlier gates' 503s have left of the wait. Caddy drops the header once a gate has said `version_ahead` or `session_ahead`.

A wait that is spent is left out, and not set to zero, so that the next gate can still borrow units. Time at a gate that hung does not count, since the healthy one may need the whole wait.

**What is left.** nginx's `proxy_next_upstream` sends the next gate the bytes that it sent the first. Traefik's plugin relies on its ten tries to outlast a lease. We changed neither.

**Tests.** `TestProxiesGiveAllGatesOneWaitBetweenThem`, which is expected to fail at nginx and Traefik, and `TestHAProxysScriptAsksLastAGateThatSPOEFoundDown`.

**On a crowded machine** HAProxy [still gave the wait twice](haproxy-times-a-wait-by-a-lossy-clock.md).
