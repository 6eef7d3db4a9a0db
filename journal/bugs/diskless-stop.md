# Diskless-stop: a gate with no data folder loses its counts if it stops in a cut

**Found by.** A review of the known issues.

**How it showed.** The gate logs that its counts are lost, and bills wait for a write-off.

**Cause.** It tried each keeper once, for 4 s in all, and has nowhere else to put them.

**Fix.** In part. While no keeper holds its parts, it goes on trying for another 10 s. A longer cut still loses them: the process must end, and has neither a disk nor a network. So the bug stays open.

**Test.** `TestAGateWithNoFolderOutwaitsAShortCutAsItStops` passes. `TestAGateWithNoFolderLosesNothingByStoppingInALongCut` is expected to fail.

**Cost.** Such a stop takes 10 s longer.
