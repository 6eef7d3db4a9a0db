# TA4: `replay` of a format 9 trail could still miss an `iss`

**Fixed.** As in [CA6](ca6-le1-replay-loses-the-iss.md), but the first provider was put again only after the replay. `replay` had exited with 0.

**Found by** an outside test of the fixes.

**The cause.** To avoid false alarms, it warned only if another issuer existed at that moment.

**The fix.** If it does not know the `iss`, it names every issuer that the trail changed or deleted.

**The test.** The last part of `TestScripts/replay-policy`.

**The cost.** A trail of format 9 that only gave such an issuer new keys also ends with status 3.
