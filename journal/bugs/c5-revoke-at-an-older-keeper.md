# C5: `key revoke` said nothing for 30 s at an older keeper

**Fixed.** The fix of [U14](u14-o6-revoke-list.md) caused it, and the check of an upgrade found it. The revocation was saved at once, but the command printed nothing until its timeout.

**Found by** [the fifth audit](../audits/audit-5.md).

An older keeper answers `FindUnknownKeys` with a plain 404. The client took that for a fault on the way, and retried it before it fell back to `GetKey`. It now falls back at once.
`TestAnOlderKeeperIsAskedOnlyOnceForAMethodThatItLacks` shows it. The fix costs nothing.

A second reader read the fix, and found nothing. A 404 from anything else only leads to `GetKey`, which is retried as before, and the fallback overwrites every answer that a newer keeper had given.
