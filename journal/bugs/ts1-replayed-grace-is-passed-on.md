# TS1: after `replay` or `undo`, `key rotate` passed on a grace period

**Fixed, and never released.**

**Found by** an outside test of the fixes.

**How it showed.** A restore lost a rotated key's successor. After `replay` the key was rotated again, and the new key expired with the first grace period.

**Cause.** [TM1's fix](tm1-rotation-inherits-a-grace-period.md) knew a grace period only by a `replaces` in the same edit. `replay` and `undo` write a bare expiry.

**Fix.** The search for a key's own expiry follows an undo back to the state that it restored. `replay` repeats a key's own expiry first, and then its grace period in an edit whose id begins with `replayed-grace-`.
A new field would be plainer, but would not work before `upgrade finish`.

**Test.** `TestAGracePeriodIsReplayedApartFromTheKeysOwnExpiry` failed before.
