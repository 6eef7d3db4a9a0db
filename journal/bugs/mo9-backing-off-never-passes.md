# MO9: a large call never passes if its client backs off

**Fixed.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** On an unused month of 5,000,000, a call of 100,000 that is retried every 10 s never passes. Retried after 1 s, it does.

**The cause.** The units come, but `Broker.returnExcess` gives them back once the refusal is 3 s old.

**The fix.** A region keeps a refused dear call's units for five minutes, unless another region asks for them (`keptForRetry`).

**The test.** `TestALargeCallPassesThoughItsClientBacksOff`.

**The cost.** A region that dies meanwhile forfeits those units too. A client that waits for longer starts again.
