# U36: a healthy gate refuses the end of a session that it had sent to a lost keeper

**Fixed.** The gate sends the end again, and answers with the version at which its feed showed the session ending. It was what was left of [U34](u34-session-at-a-lost-keeper.md). The caller got 503 `overloaded`.

**Found by** the failure of a test that showed U34, of which this is the rest. A second reader found that the fix to U34 was wrong for ends.

**What we tried.** U34's fix at first sent ends again, as it does starts. But the lost keeper has often saved the first. The second then changes nothing, and its 204 names a later version than the one that ended the session.
Calls at the versions between get `session_invalid`, for a session that by that answer was still live.

We killed four keepers in 32 s, under 200 new sessions a second, with half of the calls that have a session using one that was about to end. The verifier found six calls of which it said "A live session was refused as invalid".
With ends no longer sent again, the same scenario and seed gave none.

**The fix.** The gate watches its feed for each end that waits (`endWatch`), so no protocol changed. If a snapshot takes it past the end, it does not know the version, and the answer is still that 503. It is safe to ask again.

**Tests.** `TestAnEndNamesNoVersionButTheOneThatSavedIt` fails if ends are simply sent again. `TestAHealthyGateEndsASessionThoughItsKeeperIsLost` failed before. `sessionends_test.go` has the rest.
