# Diskless-stop: a gate with no data folder loses its counts if it stops in a cut

**Found by.** A review of the known issues.

**How it showed.** The gate logs that its counts are lost, and bills wait for a write-off.

**Cause.** It tried each keeper once, for 4 s in all, and has nowhere else to put them.

**Fix.** While no keeper holds its parts, it goes on trying for another 10 s. It then leaves them, with the proof of its stop, in a private folder under `$TMPDIR` (`reporter/spare.go`). Its next start under the same name and authority sends them. That needs no setting.

**What cannot be fixed.** A process that must end, and has neither a network nor a file that outlasts it, cannot keep anything. That is so in a container with no volume. Bills then wait for a write-off.
The chart gives each gate two volumes. With `gate.storage.enabled: false` it has only an `emptyDir`, which goes with the pod, and the chart's notes say what that risks. Such a gate takes that folder for a lasting one, so it does not try for the further 10 s.

**Test.** `TestAStopInACutLosesNothingThoughNoDataFolderTakesItsCounts` and `TestAGateWithNoFolderOutwaitsAShortCutAsItStops`. `TestAGateWithNoFolderLosesNothingByStoppingInALongCut` has no temporary folder either, and is expected to fail.

**Cost.** Such a stop takes 10 s longer. The file stays if the gate never returns.
