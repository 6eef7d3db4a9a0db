# BI7: a passing read error forfeited a region's share

**Found by.** An outside test of bills, on real processes.

**How it showed.** A tenant got 580 of 1,000 a day, though the gate's file was intact.

**Cause.** The gate took an unreadable file of marks for an empty one, told the broker so, and replaced it at its stop. Deposits and subjects were treated alike. All three were also written with no sync of their folder.

**Fix.** All three use `atomicfile`, and `renameio` is gone. The gate reads again until it succeeds, says meanwhile that the marks are awaited, and replaces no file that it cannot read.

**Test.** `TestUnreadableFilesAreNotReplacedAndAreReadAgain` and `TestNoFailedOperationLosesTheDepositsOfTheLastStop`. No test cuts the power.

**Cost.** One more sync for each file at a stop. A gate that stops while a file is still unreadable needs a keeper to take its own units.
