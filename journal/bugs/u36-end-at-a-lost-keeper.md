# U36: a healthy gate refuses the end of a session that it had sent to a lost keeper

**Open.** It is what is left of [U34](u34-session-at-a-lost-keeper.md). The caller gets 503 `overloaded`, and it is safe to ask again. A proxy asks its other gates, so its client sees the 503 only if none of those is healthy.

**Found by** the failure of a test that showed U34, of which this is the rest. A second reader found that the fix to U34 was wrong for ends.

**What we tried.** U34's fix at first sent ends again, as it does starts. But the lost keeper has often saved the first. The second then changes nothing, and its 204 names a later version than the one that ended the session.
Calls at the versions between get `session_invalid`, for a session that by that answer was still live.

We killed four keepers in 32 s, under 200 new sessions a second, with half of the calls that have a session using one that was about to end. The verifier found six calls of which it said "A live session was refused as invalid".
With ends no longer sent again, the same scenario and seed gave none.

**What a fix needs.** The gate must learn at which version the session ended. A keeper's answer does not say, so that takes a change of protocol, or a watch on the feed for each end that waits.

**Tests.** `TestAnEndNamesNoVersionButTheOneThatSavedIt` fails if ends are simply sent again. `TestAHealthyGateEndsASessionThoughItsKeeperIsLost` is expected to fail.
