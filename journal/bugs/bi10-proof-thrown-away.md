# BI10: a gate threw away the proof of its clean stop

**Found by.** An outside test of bills, on real processes.

**How it showed.** Every count had arrived, and bills waited for a write-off.

**Cause.** A copy of the folder had no empty `dropped-usage`, which was taken for damage. A failed read of a start's file deleted it too.

**Fix.** A clean stop lists its parts in `usage-inventory`, and the next start checks that list in place of the folders. So a copy that lacks one part is now noticed. A start's file is deleted only once it has been read.

**Test.** `TestACopyOfACleanStopNeedsItsFilesAndNoEmptyFolder`, and those of [BI2](bi2-unreadable-taken-for-damaged.md).

**On the way.** The list could not go in the mark of the stop, since 0.2.0 deletes a mark that holds anything more.

**Cost.** One more small file at a stop.
