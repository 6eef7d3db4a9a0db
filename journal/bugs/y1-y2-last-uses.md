# Y1 and Y2: damage can still falsify a key's last use

**Y2 is fixed, and so is [Y1 in format 9](#the-fix-in-format-9), but for uses that one keeper loses at a stop.** A second reader of [U11](u11-damaged-files.md) found them. Neither touches a decision or a bill.

**Found by** a second reader of the fix to U11.

## Y1: every copy of a bucket is ruined

**How it showed.** All keepers were stopped. One lost its file of a bucket, and the others' were emptied. Those said "unknown" of a used key, and the first said "not seen".

**The cause.** A file that is deleted during a stop leaves no trace, and keepers do not tell each other what they have set aside.
By reading, the others say "not seen" too once any key of that bucket is used again, since a bucket has no version and the new file is taken for a good copy (`mendBuckets`).

**Why it stays.** To list what is set aside would change the protocol, and help only until that next use. Nor would it help if every copy were deleted, since the disks are then just those of a cluster on which the key was never used.
A whole fix needs the log to name each version of a bucket, as it does for sheets, which is a new format. One good copy is enough to avoid this, so it takes more than the loss of two regions' disks.

**An attempt that failed.** A keeper that was level with all the others, and still had no copy of a damaged bucket, put a made-up key in that bucket. Copying was to spread that mark, and a marked bucket said "unknown" of every key that it lacked.
The test failed ten times in ten. The keeper without a trace needs only the others' lists before it answers, and the mark can come only after those. To set the mark as soon as damage is found would leave a bucket "unknown" for ever, though four good copies exist.

**Test.** `TestAUsedKeyIsNotShownAsNotSeenThoughEveryCopyOfItsFileIsRuined` is expected to fail.

## Y1: two more ways to lose the uses that waited at a stop

**A folder is copied over another.** Both files of those uses had the same names in every folder, so the copying replaced them, which lost 19 uses. Now the second is `pending-key-uses.copy.SUM`, and a start reads every such file.
`TestTheUsesThatWaitedOutlastACopyOfAnotherKeepersFolder` failed before. bea300c writes no second file, so the uses that it left can still be replaced.

**A keeper stops with a full disk.** It logged an error, and lost the uses that had come since its start and still waited. Now it also marks their buckets as damaged, with empty files, which need no room for data.
A lone keeper then says "unknown" of the keys that those buckets lack, until its `keys.*.damaged` files are deleted. `TestAStopWithAFullDiskMarksTheBucketsWhoseUsesItLoses` failed before.
The uses are still lost if no other keeper took them, and a disk that refuses even an empty file gets no mark. By reading, a larger cluster can then still say "not seen", since its other keepers never learn of the mark, as above.

**A second reader** read both mends, saw each test fail without its mend, and changed nothing. By reading, a mark in a larger cluster stays until some keeper has a file of that bucket. It changes only "not seen" to "unknown".
A plain `pending-key-uses.copy`, which only builds between two releases wrote, is neither read nor removed. The first file beside it is read as before.

## Y2: the uses that waited at a clean stop had no sum

**How it showed.** A keeper that stops leaves the uses that it has yet to merge in `usage/pending-key-uses`. We flipped each bit of that file in turn, and the next start believed it.
By reading, a wrong day then reaches every keeper if it is the later one, and one that is beyond tomorrow shows as "unknown" until that day comes. A use whose key is damaged, or that is cut off, is lost.
The keeper also hands these uses to another as it stops, so a use is lost only if no other was running.

**The fix.** A sum follows the last use. To drop the file for a wrong sum would lose up to an hour's uses for one flipped bit, so a stop also writes a copy, and a start reads that if the first has no good sum.
If the copy is damaged too, every bucket counts as damaged. That keeper then says "unknown" in place of "not seen" until it is level with all the others and has a file of the bucket. Readiness, bills and decisions do not wait for that.

**Older builds.** The sum is shorter than a use, so bea300c ignores it, and the copy too. Its code read the right uses from a folder that this build had left. Its own file has no sum, and is believed as before.

**What is left.** If both files are ruined and no other keeper took the uses at the stop, they are lost, and their keys can show as "not seen", as in Y1.

**Tests.** `TestNoFlippedBitOfTheUsesThatWaitedAtAStopIsBelieved`, `TestOneDamagedFileLosesNoUseThatWaitedAtAStop` and `TestIfTheUsesThatWaitedAtAStopAreLostEveryBucketCountsAsDamaged` failed before. `TestTheUsesThatWaitedAtAStopPassToAnOlderBuildAndBack` guards the upgrade.

**The cost.** The file has 8 more bytes, and a stop writes it twice, which is at most about 40 MB more. After the loss of both, a bucket stays "unknown" at that keeper until one of its keys is used, and a cluster of one keeper needs its `keys.*.damaged` files deleted.

**A second reader** took real clusters of one keeper and of five from bea300c to this build, back, and forward again, with keys used at each stage. No use was lost, and the stale copy did no harm. Nor did the runbook's restore lose any.
One fault was new. A stop removed the copy before it wrote anything, so if the first file was damaged and the disk was full, it removed the only good one, and 37 keys lost their uses. Now that copy stays until the first file is good again.
`TestAStopThatCannotWriteKeepsTheOnlyGoodFileOfTheUsesThatWaited` failed before.
The second reader also found the two older losses that are described under Y1. A third reader read the mend, and found no fault.
With both files ruined, "unknown" stayed for 27 buckets at one keeper of five, and for all 64 at a lone keeper. There it ended once the `keys.*.damaged` files were deleted.

**A third reader** tried that mend with each file good, missing, empty or damaged, or the first from an older build, and with either write failing at two stops in a row. In those 320 cases, no use that a start had read was lost.

## The fix in format 9

A bucket only grows, so its size is a version. The log has the size that a majority of regions has held (`archive/buckets.go`). A keeper whose file is smaller says "unknown", and merges no new uses into it, which would hide the loss.
If it stays smaller for 20 s while a majority is level, the log records the time of the loss, and keys that are older than that are never called unused. The test now passes, with a wait of one turn before the files are ruined.

**What is left.** A use that is ruined everywhere before the next turn, or that one keeper loses at a stop with nobody to hand it to, can still show as "not seen" at the others.
We did not log those marks as losses. The uses have nearly always been handed over, and one full disk would make every old unused key "unknown" for good.

**A key that only started a session** stayed "not seen" at an idle gate, since a walk through the keys began only when the counts of checks had changed. Now the marking of a key begins it, and every stop walks once (`TestAKeyThatOnlyStartsASessionIsReportedAsUsed`).

## Uses that a gate lost

A review of the known issues found three more ways for a used key to show as "not seen".

| Cause | Fix | Test |
|---|---|---|
| A gate crashes, or is silent. | Keys that existed while it ran are "unknown" unless a use is known. One row keeps that time once the gate's is gone (`archive/lostuses.go`). | `TestNoKeyIsCalledUnusedIfAGateMayHaveLostItsUse` |
| A snapshot replaces the table that has the marks. | The gate takes every unreported use from the old table first. | `TestAKeysUseOutlastsASnapshot` |
| A stop took only 250,000. | It takes all, and saves those that it cannot send. | None at that size |

**Cost.** After one crash of any gate, no older key is ever "not seen" again. A snapshot's load walks the old table once.

**The test of what is open.** `TestAUseThatIsLostEverywhereAtOnceIsNotShownAsNotSeen`, in `internal/keeper`, is expected to fail. It loses every copy before the next turn. The stop with a full disk has no such test.
