# T16: a limit that is added after a migration allows nothing until its window ends

**Fixed.** The store keeps a record of the migration for one epoch, and opens each long account as it is made. [The decision](../decisions/migration.md) has the rule, and `TestDisksOpenWhole` adds tenants and limits after migrating real disks of formats 4 to 7.

**Found by** the tester who made [the tenth audit](../audits/audit-10.md), on real processes.

**How it shows.** A cluster in format 4, from before the first release, was stopped, migrated and finished. Its limits went on. But a tenant that signed up afterwards got `limit_reached` on its first call, for a day's limit and a month's, in three runs of three.

**The cause.** A migration is a restore, and closes every window that the old cluster touched. `carrySpent` opens those of the limits that exist then, and nothing remembers the migration afterwards. It is [K12](k12-k13-open.md) with another trigger, but K12's proof does not apply, since a migration loses no change.

**Why it was hard.** To open every later limit would let one that was deleted and put back be spent twice. So the record lists every account that the old cluster had, deleted ones too.
