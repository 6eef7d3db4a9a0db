# TG1 and TG2: behind HAProxy, a check waits more than once

**Open.**

**Found by** an outside check of clients' records against the promises.

**How it shows.** With one of two gates paused, some calls took 4.1 s against a bound of 3 (TG1). With four gates and a version that never came, a `Tollgate-Max-Wait` of 2 s took 10 s (TG2).

**Cause.** SPOE and the script each have a health check of a gate, so a call can wait for it in both. And the script gives each gate the caller's whole wait.

**Suggested fix, untried.** Rank a gate last if its SPOE server is down, and pass on only what is left of the wait.

**Test.** `TestHAProxyGivesAllGatesOneWaitBetweenThem` shows TG2, and is expected to fail. TG1 is a race, and has none.
