# BI6: a failed save of counts was never tried again

**Found by.** An outside test of bills, on real processes.

**How it showed.** A cut-off gate's disk was full for a moment. A crash 40 s later lost calls that were 56 s old.

**Cause.** The gate saved only when its backlog changed, which in a cut it does not.

**Fix.** It tries again every half second (`reporter/disk.go`).

**Test.** `TestAFailedOperationIsTriedAgainThoughNothingChanges`.

**Cost.** Two failed writes a second while a disk is full.
