# BI11: a read-only disk gave a short bill

**Found by.** An outside test of bills, on real processes.

**How it showed.** A gate with a read-only disk was stopped in a cut. The bill had 20 of 120 calls, and exited with 0.

**Cause.** A start empties its file when it cannot save. That failed too, unnoticed, so the next start answered for it.

**Fix.** While its file misleads, or a save has hung for 10 s, the gate names its next part as owed before it is made. The log then lets no later start end the wait. If the disk mends, the gate makes that part, with no rows if need be.

That is off in format 8, which would take the next claim to mean that the part was lost.

In a cut no keeper hears that. So a stop that cannot write its folder leaves its parts in [the temporary folder](diskless-stop.md), and the next start sends them.

The systemd unit points `TMPDIR` at its folder in `/run`, which is in memory and is kept when the gate stops. A test reads those settings; we did not run it under systemd.
The chart gives each gate [a second volume](../../docs/kubernetes.md#the-spare-volume) for it, since an `emptyDir` goes with the pod, and restricted namespaces forbid a `hostPath`.
Kubernetes refuses to add a claim to a StatefulSet that exists, so the chart looks first, and an older release gets its volume only once that StatefulSet is made anew.

**What is left.** The temporary folder fails too, or does not outlast the process, as after a reboot under the systemd unit, or in a pod that has no spare volume. No medium then holds anything from after the fault, so every node sees just what a crash at that moment would leave, and the bill succeeds as it does after a crash.

**Test.** `TestAStartWhoseDiskCannotSayThatItLacksPartsOwesItsNextPart` and `TestAStopInACutLosesNothingThoughNoDataFolderTakesItsCounts`. `TestRelease` plays it with the chart's pods, and `make kubernetes` upgrades a release that has no spare volume. `TestNoStartAnswersForOneWhoseDiskTurnedReadOnlyInACut` shows the case that is left, and is expected to fail.

**On the way.** Vouching for no crashed start would close the last case, but every unseen crash would then need a write-off.

**Cost.** Such a gate adds a small entry to the log for each part, and needs a write-off if it ends unseen. Under the chart each gate takes 1 GiB more.
