# C21, C24: a key in use stayed "not seen" after its keeper crashed or restarted

**Fixed.**

**Found by** [the seventh audit](../audits/audit-7.md).

**Cause.** A keeper saves keys' last uses minutes after its receipt, and a gate reports each key once a day. So a crash in between hid the key until the next day.

**Fix.** When a gate's lane for proofs ends, to a keeper that it has sent uses, it reports all of today's again. We did not make the receipt wait, since with many keys a save can be an hour away.

**Test.** `TestAKeysUseIsReportedAgainIfItsKeeperMayHaveCrashed`.

**Cost.** After a keeper's restart or a cut, a gate repeats each of the day's keys up to twice, within its usual 2,000 a second. New uses wait their turn among those.
A use is still lost if the gate stops, or the day ends, before the repeat. `docs/usage.md` calls "not seen" a hint for that reason.

A second reader ran the recorder's case again, with 120,000 tenants and seed 708. The key showed within a minute, and in all 101 reads that had to have it. Reading found nothing more, here or in C24.

## C24

A keeper saves its 64 buckets of uses in turn, seconds apart, and each start began again with the first. So keepers that restarted every 20 s never came to the later ones.
A start now goes on where a clean stop left off, and at a random bucket after a crash (`TestEveryBucketOfLastUsesHasItsTurnThoughTheKeeperRestartsOften`). That costs nothing.
