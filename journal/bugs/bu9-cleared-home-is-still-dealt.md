# BU9: a cleared home is still dealt most of a short limit

**Fixed in format 10.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it showed.** After `--home ""`, the old home keeps 92% of later windows. A burst of 150 of 1,000 elsewhere got 18.

**The cause.** `SetHome` (`ledger/declared.go`) announces no standing when the home is cleared.

**The fix.** Clearing a home announces the regions' own weights. If another change of weights is under way just then, a window of over two minutes gets them when that is sealed. A shorter one keeps the home as if it had been learnt.

**The test.** `TestAHomeThatIsClearedIsNotDealtLaterWindows`, in `internal/quota`, failed first.
