# TM4: `replay` revived a key whose revocation was falsely voided

**Fixed.**

**Found by** an outside test of the fixes to keys and restores.

**How it showed.** An admin voided an honest revocation with a made-up hash, and gates went on refusing the key. After a restore and `replay` they allowed it.

**Cause.** [`replay` leaves out voided revocations](le10-replay-revokes-a-good-key.md), and the restore had lost [the claim that gates check](ca11-false-proof-lifts-a-revocation.md).

**Fix.** `voidedSince` carries each claim's mark, and `replay` gives it back to the key with `RestoreClaims`. That holds too if the key is imported afterwards. Before format 10 it names the key, and exits with 3.

**Not chosen.** To repeat the revocation would spoil for ever each key that was rightly voided.

**Test.** `TestAReplayKeepsARevocationThatWasFalselyVoided`, in cmd/tollgate, failed before.

**Cost.** One admin method, and one command of format 10.
