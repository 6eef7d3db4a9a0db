# TM5: a false revocation cannot be voided during an upgrade

**Open until `upgrade finish`.**

**Found by** an outside test of the fixes to keys and restores.

**How it shows.** In format 9, an upgraded keeper rejects the `putKey` that would void a lying tenant's revocation. The key stays revoked. Release 0.2.0 took that edit.

**Cause.** `refuseEarlyVoiding` does so on purpose.

**Why it stays.** Format 9 forgets the claim when it voids a revocation, and gates of 0.2.0 could not check one. A keeper cannot tell the operator's true hash from a false one. So to take the edit would let [a false hash revive a revoked key](ca11-false-proof-lifts-a-revocation.md), which is worse than a refusal. Refusing only the undo would not stop that. We made no attempt. Give the owner a new key, or finish the upgrade.

**Test.** `TestAFalseRevocationCanBeVoidedDuringAnUpgrade`, in internal/keeper, is expected to fail.
