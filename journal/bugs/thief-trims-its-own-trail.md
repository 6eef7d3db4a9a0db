# A stolen admin token can push its own early records out of the audit trail

**Open. No fix is possible** that bounds the disk and never refuses an honest token.

**Found by** the design of [the audit trail](../decisions/audit-trail.md).

A thief's edits can be just like a busy token's, and they have no end. Once the token's room is full, a keeper must grow without bound, refuse the edit, or drop one of that token's records.
The first lets the thief fill every disk, which stops all revocations. The second stops an honest token's edits and revocations for good. In the third, the thief knows which records go, and makes its harmful edit one of those.
So the trail drops only that token's records, and a record with `recordsDropped` shows the gap. A trail that is exported often keeps what was dropped.

**The test of what is open.** `TestATokenCannotPushItsOwnEditOutOfTheTrail`, in `internal/keeper/store`, is expected to fail.
