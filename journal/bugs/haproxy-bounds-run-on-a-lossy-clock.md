# Each stall of HAProxy gave held-back bodies more time

**Fixed.**

**Found by** our own runs of `TestHAProxyCountsTheWaitForAnExpectedBody`, stopped for 40% of the time in bursts of about 150 ms. It failed in one of them.

**How it showed.** A body that was held back for 5 s reached the API, where the bound was 2 s. So a key that had been revoked meanwhile could still write.

**Cause.** The script held its deadlines to `core.now()`, which [leaves out every stall](haproxy-times-a-wait-by-a-lossy-clock.md) that makes a timer 100 ms late. A WebSocket, a gRPC stream or a body thus gained the time of each stall in its life.
Worse, a body's first deadline was reckoned from `date`, which is the system's clock. So it also gained every stall since HAProxy had started. By the source, setting that clock back by over a minute would have had all long uploads refused. We did not try that.

**Fix.** A deadline is noted on both clocks, and has passed once either says so. The system's clock alone would give more time whenever it was set back.

**Tests.** `TestAStallOfHAProxyGivesNoBodyMoreTime` and `TestAStallOfHAProxyGivesNoWebSocketMoreTime` stop HAProxy for 5 s. Both failed in every run before.

**Cost.** If the system's clock is set forward past a deadline, the uploads and streams that are open are ended, as an outside test confirmed (UI5). We kept that, since to trust only the other clock lets a revoked key write. Each piece of a body costs one more fetch, which we did not time.
