# LE7: a subject's revocation goes by a wrong clock

Open.

**Found by** an outside test that followed earlier leads, on the lab's patched clocks.

**How it shows.** A keeper starts with its clock 30 days ahead, and at once revokes a subject. That subject's new tokens are refused for 30 days. While all clocks are five minutes behind, a revocation misses an earlier token.

**Cause.** `txn.revokeJWT`, in keeper/store/issuers.go, takes the later of the author's time and the log's. `Service.author` reads the clock before it has been compared with the others.

**Suggested fix, untried.** Stamp a write only once the clock has been compared. Refuse or warn of a subject's revocation while the log's time is held or ahead.

**Test.** `TestASubjectsRevocationRefusesJustItsEarlierTokens`, expected to fail. It covers one keeper that is ahead, and gives the log that keeper's stamp. A fix in `Service.author` alone would need a test with several keepers.
