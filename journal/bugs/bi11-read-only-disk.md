# BI11: a read-only disk gave a short bill

**Found by.** An outside test of bills, on real processes.

**How it showed.** A gate with a read-only disk was stopped in a cut. The bill had 20 of 120 calls, and exited with 0.

**Cause.** A start empties its file when it cannot save. That failed too, unnoticed, so the next start answered for it.

**Fix.** While its file misleads, or a save has hung for 10 s, the gate names its next part as owed before it is made. The log then lets no later start end the wait. If the disk mends, the gate makes that part, with no rows if need be.

One case is left. If the disk first fails after the gate's last word with a keeper, neither can record anything, and the stop looks like a crash. It loses no more than a crash may, and the bill succeeds. The fix is also off in format 8, which would take the next claim to mean that the part was lost.

**Test.** `TestAStartWhoseDiskCannotSayThatItLacksPartsOwesItsNextPart`. `TestNoStartAnswersForOneWhoseDiskTurnedReadOnlyInACut` shows the case that is left, and is expected to fail.

**On the way.** Vouching for no crashed start would close the last case, but every unseen crash would then need a write-off.

**Cost.** Such a gate adds a small entry to the log for each part, and needs a write-off if it ends unseen.
