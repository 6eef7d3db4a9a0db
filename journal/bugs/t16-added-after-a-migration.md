# T16: a limit that is added after a migration allows nothing until its window ends

**Open.**

**Found by** the tester who made [the tenth audit](../audits/audit-10.md), on real processes.

**How it shows.** A cluster in format 4, from before the first release, was stopped, migrated and finished. Its limits went on. But a tenant that signed up afterwards got `limit_reached` on its first call, for a day's limit and a month's, in three runs of three.

**The cause.** A migration is a restore, and closes every window that the old cluster touched. `carrySpent` opens those of the limits that exist then, and nothing remembers the migration afterwards. It is [K12](k12-k13-open.md) with another trigger, but K12's proof does not apply, since a migration loses no change.

**Why it is not fixed.** To open every later limit would let one that was deleted and put back be spent twice. A sound fix must keep a record of the migration, and of which tenants are newer. That changes the format, which we no longer do unless data is at stake. We have not built it.

**What to do.** Run `tollgate limit reopen --all` once. It also covers the limits that are added later. `TestATenantThatIsAddedAfterAMigrationHasItsWholeLimit` is expected to fail.
