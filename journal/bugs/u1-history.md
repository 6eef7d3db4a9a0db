# U1, P1: replacing disks one at a time erased the history of usage

**Fixed.** A keeper is not ready, `current` or fit for promotion until it has the history.

**Found by** the outside readers of bea300c.

**How it showed.** Each keeper in turn got an empty disk, and the next was touched once the last passed `/readyz`. The bill fell from 19,550 calls to about 6,000, for good.

**Cause.** `/readyz` and the standing looked only at the log. The copy of usage begins after the log has caught up, and takes minutes.

**Fix.** After every start a keeper checks its files, and then waits until it is level with every member, or with a majority of regions whose folders did not begin empty (`archive/whole.go`).
A folder that began empty holds a file `copying` until then, so a restart does not make a witness of it. A dead region holds nobody up while three others are whole.
If they are not, as after a restore, the keeper waits until it has had nothing to copy for 5 s, or for 15 s if every folder in reach began empty or a file that the log names is missing.
At first a missing file kept it waiting, and so a cluster that was restored with no usage, and with a region dead, was never ready. Its standing is `copying` meanwhile. It votes and gives leases as before.

**Tests.** `TestNoSignalSaysYesBeforeAKeeperHasTheHistory`, `TestADeadRegionDoesNotKeepANewKeeperUnready` and `TestARestoredKeeperIsNotReadyWhileOnlyAnAbsentOneHasTheHistory`.

**A second reader** found that the 15 s applied in any cluster, and that a majority of used folders was enough even if it lacked named files. A keeper was then ready for good, while only an absent one had the history.
It now waits while it lacks a named file and a keeper of the present history is absent, until that returns or the files are written off (`TestAKeeperIsNotReadyWhileOnlyAnAbsentOneHasTheHistory`). It enters gates' parts meanwhile.
That [now holds after a restore too](u26-usage-left-open.md). The test of a dead region had only deleted folders, and now makes the restore that it was written for.
The copy also took a round trip for each file, which was 50 s for 1,962 small ones, so the reproduction never reached its last three disks. A lane now asks for eight at once (`TestALongHistoryIsNotCopiedAtARoundTripForEachFile`).

**Cost.** Every start is ready later, by a few round trips and the time to read the folder once. A standby that is down or behind can no longer be promoted.
Lists between keepers have a new flag, which older keepers ignore. An older keeper does not say that its own folder is incomplete, so finish an upgrade before you replace disks.

**A later reader** found the new test of a dead region as strict for a restore as the one that it replaced, since it keeps both checks. That test's own case, folders wiped with no restore, now has the opposite test. The fix of U26 has since replaced it.
