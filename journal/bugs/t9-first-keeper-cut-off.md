# T9: three commands always failed while the first keeper in the list was cut off

**Fixed.**

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With five keepers listed and the first cut off, `tollgate backup` failed five times of five with the root token. A tenant's `key revoke -f` of 1,500 keys failed three times of three, and the keys still worked.
`key import` failed twice of two if that region's standby came second in the list.

**The causes.** `backup` chose its keeper by `WhoAmI`, which a keeper answers for root with no majority. And `key revoke` sent smaller parts only if the whole list was known to be rejected. After one try with no answer, it was not.
An import waited 16 s at each keeper that was cut off, and two of those used up its time.

**The fixes.** `backup` and `key import` choose by a read of the policy. `key revoke` goes on in parts whenever its last try was too large, since it does no harm to revoke a key twice. If a part then fails, the outcome is still unknown.
The other commands that fall back after a refusal read the policy first, and so have already left such a keeper.
`TestABackupPassesAKeeperThatIsCutOff`, `TestAnImportPassesKeepersThatAreCutOff` and `TestALongListIsRevokedInPartsPastAKeeperThatIsCutOff` failed before.

**The cost.** A backup or an import takes one more round trip between regions.
