# MO9: a large call never passes if its client backs off

**Open.**

**Found by** an outside test of long windows, on real processes.

**How it shows.** On an unused month of 5,000,000, a call of 100,000 that is retried every 10 s never passes. Retried after 1 s, it does.

**The cause.** The units come, but `Broker.returnExcess` gives them back once the refusal is 3 s old.

**The suggested fix, untried.** Keep the units of a refused large call for longer, or remember its size in `ShareState.ready`.

**The test.** `TestALargeCallPassesThoughItsClientBacksOff`, in `internal/quota/broker`, is expected to fail. Its control passes.
