# U34: a healthy gate refused the sessions that it had sent to a lost keeper

**Fixed** for new sessions, which the gate tries once more, with new secrets. Ends were fixed later, as [U36](u36-end-at-a-lost-keeper.md).

**Found by** a failure of `TestProxiesWithAffinityFailOver`.

**How it showed.** `TestProxiesWithAffinityFailOver` failed once. With eu-west cut off, one new session through nginx got 503 `stale`, though the proxy also had a gate in us-east. No check failed.

**The cause.** Just before the cut, [the lab's network stood still](../decisions/busy-tests.md#the-network-has-its-own-process) for about 0.6 s. After that a gate follows whichever keeper first gives it a proof, for a second,
and for us-east that can be eu-west's. The sessions that it sent there were lost in the cut, and when the lane failed 1.5 s later the gate answered them with 503 `overloaded`. nginx went on to the two stale gates, and passed on the last answer.

The log of that gate was not kept, so this is an inference. Stopping the test's process for 0.55 s sent the gate to eu-west's keeper in one try of ten. When we forced it there, and made eu-west's proofs 250 ms late, one cut of six gave the same message.

**The fix.** When a session lane fails, a gate that has a lease queues that lane's unanswered starts again (`sendAgain`). They get one more try, within the 5 s that the oldest of them had.

- **A start gets a new secret.** The first batch may still be saved after a heal. With the same id it could bring back a session that had been ended meanwhile. Now it can only make a session whose token nobody has, as a caller's retry does.
- **It counts against the allowance again,** so the bounds on sessions hold. If the allowance has no room, the answer is the 503 of before.
- **A key that was revoked meanwhile** may still get its session, as it could while a batch waited for an election. A session dies with its key, so it is of no use.

Eight callers asked that gate directly through eight forced cuts. Before the fix 32 of their sessions failed, and after it none.

**nginx gave up after two gates.** We suspected this first. It was not the cause, but it was a bug: a gate may hold a session for 5 s, and nginx began no try after 7 s. So a session never got past two such gates, as a check does. The limit is now 13 s.

**Tests.** `TestASessionWhoseLaneFailsIsSentAgainWithANewSecret`, `TestASecondTryOfASessionIsBounded` and `TestNginxTakesASessionPastTwoGatesThatCannotSaveIt`. The test that failed is unchanged.

**The cost.** A session that was refused when its lane failed may now wait out the rest of its 5 s. Through nginx, one that no gate can save may take 18 s to fail, where it took 12. No format or protocol changed.

**A second reader** found that the fix also sent ends again, which gave a wrong answer. That was taken out, and then mended; see [U36](u36-end-at-a-lost-keeper.md).
The reader found nothing wrong with starts: both tries count against the allowance and `max_sessions`, the caller gets the secret that was saved last and the expiry that it asked for, and there is no third try.

[T5](t5-three-silent-gates.md) has since taken away the limit of 13 s.
