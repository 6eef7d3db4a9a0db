# CL6: retries of `share_empty` outlast their time

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** On a limit with a wait of 1 s, and with `RetryEmptyFor` of 5 s, `Check` took 11.8 s. So did the TypeScript client.

**Cause.** Both counted only their pauses, and left out the time for which the gate held each try.

**Fix.** Both go by a deadline, and begin no try after it. The last try may still be held.

**Tests.** `TestRetriesOfShareEmptyCountTheTimeThatTheGateHeldThem`, and its like in `alone.test.ts`.
