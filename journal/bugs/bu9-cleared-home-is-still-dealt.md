# BU9: a cleared home is still dealt most of a short limit

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** After `--home ""`, the old home keeps 92% of later windows. A burst of 150 of 1,000 elsewhere got 18.

**The cause.** `SetHome` (`ledger/declared.go`) announces no standing when the home is cleared.

**The suggested fix, untried.** Announce the regions' own weights. Leaving a plan that has a home takes the same path.

**The test.** `TestAHomeThatIsClearedIsNotDealtLaterWindows`, in `internal/quota`, is expected to fail. Its control passes.
