# C14: a vouch closes the open windows even if nothing was lost

**Open, and kept on purpose,** since the bound on a limit comes first. `tollgate vouch` now says that it closes them, and what to run.

**Found by** [the sixth audit](../audits/audit-6.md).

**How it showed.** Three disks were emptied, and the operator vouched for the leader's, which had every change. Every open window then said `limit_reached`, an hour's at 565 of 2,913.

**The cause.** It is the price of the fix for [G1](g1-lost-past.md#lost-versions-and-what-they-drew). Three voters that die at once look, to the other two, just like three that were cut off from them, went on, and died later.
In the second case they may have started gates and dealt them all of any window. The survivors hold and hear the same in both, so no rule can keep the bound in one and the units in the other.

**Why it is not narrower.**

- Short windows, and limits with no reserve, are not safe either. The lost changes may have raised a limit, or dealt a window to other gates than the surviving disk lists.
- Gates can show that something was lost, and since [G1's last fix](g1-lost-past.md#lost-versions-and-what-they-drew) they do. They cannot show that nothing was. We tried letting a vouch close nothing unless a witness spoke.
  `TestAReserveIsNotDealtAgainAfterAVouchForADiskThatIsBehind` then dealt a reserve twice. Every gate that the surviving disk lists has seen nothing later there, and the gate that drew the units was listed only by the lost past.
- Nor does it help to know that the three died, even from a last message. An operator may have started them again and vouched for them while the survivors were cut off, as the runbook says to.
- A window that begins 5 s after the vouch is open already. One that began while the cluster waited for the operator is closed too, since lost changes may have moved the three votes to keepers that the survivors do not know, and that ran until the vouch.
  `limit reopen --all` overspends such a window by nothing if the cluster was indeed down.
- We tried letting a running gate keep the units of short windows that it has in hand, when the next era begins. `TestNoHistoryOverspends` passed, but the answers were wrong: a gate that had spent its own said `limit_reached`, and another then allowed 5 more calls.
  So it was not kept. The new era's log does not know who kept what, so no gate can learn that the window is spent. To say `share_empty` until the window ends would break the promise that a spent tenant is told within 20 s.
  A right version needs the ledger to keep its roster across that era, or gates to declare their units to it. Either changes the format, and neither was built. It would give back only part of the short windows that are still open when the operator has vouched.

**Where the survivors can tell, it is fixed.** With an even number of voters, half of the disks are in every majority, so the other half saved nothing alone. A vouch then closes nothing (`TestAVouchForHalfOfTheDisksClosesNoWindow`).

**What was fixed.** Only the keeper's log and the command's help told of it, and the help promised that `limit reopen --all` opens every window. It opens those of an hour or more.
Shorter ones stay closed until they end, and token buckets start empty. The answer to `Vouch` has a new field, `closes_windows`, and the command prints all this if it is set.

**Tests.** `TestAVouchSaysWhetherItClosesTheOpenWindows`. `TestAVouchForTheLeadersOwnDiskClosesNoWindow` is expected to fail.

**A second reader** tried four voters with a survivor that was behind, while the other survivor was heard, cut off, down, restarted or emptied just after the vouch, and with three empty disks that started one by one.
Whenever the cluster went on, it had the saved change or closed the windows.

**Another** found that a second vouch for the same disk could fail to close them, which [is fixed](g1-lost-past.md#losses-that-went-unnoticed).
