# TM2: a false claim chose which key a voided key stood for

**Fixed.**

**Found by** an outside test of the fixes to keys and restores.

**How it showed.** A tenant claimed a stranger's key with a hash that ended in the id of another of that stranger's keys. After the voiding, the first key passed a forbid that exempted the second.

**Cause.** [CA11's fix](ca11-false-proof-lifts-a-revocation.md) put the claimed bytes among the key's former ids, which gates also read as ids.

**Fix.** What goes there is a hash of them, by another function than that of keys (`policy.ClaimMark`). Nobody can choose it.

**Test.** `TestAFalseClaimMakesAKeyStandForNoOther`, in cmd/tollgate, failed before.

**Cost.** One more hash for each call of a key that has former ids. We did not measure it.
