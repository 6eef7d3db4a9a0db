# R7: a failed read during an undo split the policy

**Fixed.**

**Found by** the outside readers of bea300c.

**How it showed.** One read failed with EIO at one keeper, as it applied an undo that had to be refused. That keeper carried the undo out, and went on with a policy that no other had.

**Cause.** Pebble forgets an iterator's error at the next seek, and `untouchedSince` looked only when it closed the iterator.

**Fix.** We read every use of an iterator in the product. Three sought more than once without a look in between: the test of an undo, a thing's past (`why`), and a page of a tenant's keys.
Each now checks after each seek, so the keeper stops as it does for any other failed read. A failed read of a value in a `View`, or in `HasTenant`, also stops it, where it passed for an empty row or a missing one.

**Tests.** `TestAFailedReadStopsAKeeperOrChangesNothing` and `TestAFailedReadNeverGivesAWrongList` fail each read in turn. They fail without any one of the three checks.
`TestAFailedReadIsNotTakenForAMissingTenant` and `TestAValueThatCannotBeReadIsNotTakenForAnEmptyOne` fail without the other two.

**Cost.** None.

**A second reader** read the iterators that were added since, for usage and for sweeps. Each seeks once and has its error checked. The first test had stopped failing without the check in an undo, because a later fix in format 8 refuses that undo too. It now tries format 7 as well, and fails again.
