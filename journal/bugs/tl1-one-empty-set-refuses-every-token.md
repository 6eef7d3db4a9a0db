# TL1: one empty answer refuses all of an issuer's tokens

**Fixed.** No release had it.

**Found by** an outside test of the fixes to rules and issuers.

**How it showed.** Before `upgrade finish`, a provider gave one keeper an empty set, once. Every region refused a good token for about 2 s.

**Cause.** [An empty set](last-key-cannot-be-withdrawn.md) needs most keepers, but before format 10 the log cannot count them, and one saved it alone.

**Fix.** Before format 10, only a cluster's sole keeper saves an empty set.

**Tests.** `TestBeforeFormat10OneKeeperMayRotateKeysButNotEmptyThem`.

**Cost.** Until the upgrade is finished, a provider cannot withdraw its last key, as in 0.2.0. `TestAProviderCanWithdrawItsLastKeyBeforeFormat10` is expected to fail.
