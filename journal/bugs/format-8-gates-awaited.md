# After a migration from format 8, bills wait for gates that outlived their keepers

**Open.** No bill is wrong: it is refused, and names the gates.

**Found by** [a second reading](../audits/judges-0.4.md) of the tests that changed with format 11.

**How it showed.** The keepers of a cluster in format 8 were killed while its gates ran. Each keeper was started with the old program, stopped cleanly and migrated.
The gates came back with their folders, and three minutes later the bill still awaited all five. On the same disks, 0.3.0 gives the whole bill. Format 9 is not affected.

**Likely cause,** from reading. In format 8 a gate's later start answered for an earlier one. That rule went with the code that ran format 8, and the migration puts nothing in its place.

**What to do.** Run the gates with the old program too, and stop them before the keepers, as [the steps](../../docs/upgrades.md#from-010-020-or-030) now say. The bill is then whole.

**Test.** `TestABillComesThoughOnlyTheKeepersOfFormat8WereRecovered` is expected to fail. The case `8-recovered` of `TestDisksOpenWhole` follows the steps.
