# CL6: retries of `share_empty` outlast their time

Open.

**Found by** an outside test of the clients.

**How it shows.** On a limit with a wait of 1 s, and with `RetryEmptyFor` of 5 s, `Check` took 11.8 s. So did the TypeScript client.

**Cause.** Both count only their pauses, and leave out the time for which the gate held each try.

**Suggested fix, untried.** Go by a deadline.

**Test.** `TestRetriesOfShareEmptyCountTheTimeThatTheGateHeldThem`, expected to fail. It covers only the Go client.
