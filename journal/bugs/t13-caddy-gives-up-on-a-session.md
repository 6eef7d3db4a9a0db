# T13: Caddy gave up on a session after 3 s

**Fixed,** in the shipped Caddyfile. A copy that was made earlier needs the change too.

**Found by** a tester of the clients and the proxies, on real processes.

**How it showed.** With every keeper's sync delayed by 700 ms, 12 of 16 new sessions got 502 from Caddy after 9 s, though every gate was healthy. nginx and HAProxy started all of theirs. That breaks D60.

**The cause.** A gate may take 5 s to save a session. Caddy asked for sessions with the timeouts of a check, so it hung up after 3 s, three times over.

**The fix.** Sessions have a `reverse_proxy` of their own, with or without affinity. It waits 6 s for a gate and keeps trying for 13 s, as nginx does. A check still waits 3 s.
`TestCaddyWaitsForASessionThatIsSlowToSave` failed before.

**The cost.** A session that was sent to a gate that hangs waits 6 s before it goes to another. So does a check that is repeated because another server answered it, which is rare.
Each `reverse_proxy` makes its own health checks, so Caddy makes half as many again, and up to twice as many with affinity.
