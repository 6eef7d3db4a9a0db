# LE7: a subject's revocation goes by a wrong clock

**Fixed in part,** from format 10.

**Found by** an outside test that followed earlier leads, on the lab's patched clocks.

**How it showed.** A keeper starts with its clock 30 days ahead, and at once revokes a subject. That subject's new tokens are refused for 30 days. While all clocks are five minutes behind, a revocation misses an earlier token.

**Cause, as the code then stood.** `txn.revokeJWT`, in keeper/store/issuers.go, takes the later of the author's time and the log's. `Service.author` reads the clock before it has been compared with the others.

**Fix.** `txn.latestNow` ignores an author's clock that is over a minute ahead, while most clocks bear the log's time out. It also heeds the steady time, which goes on when clocks step back.

**Test.** `TestASubjectsRevocationRefusesJustItsEarlierTokens`, for one keeper that is ahead.

**What is left.** While most clocks are ahead, the log cannot tell whether they are wrong now or were wrong before. Going by the log's time could miss a stolen token, so the revocation goes by the clocks, and keeps the subject out too long. `TestClocksThatAreAllAheadKeepNoSubjectOut` is expected to fail.
