# C14: a vouch closes the open windows even if nothing was lost

**Open, and kept on purpose,** since the bound on a limit comes first. `tollgate vouch` now says that it closes them, and what to run.

**How it showed.** Three disks were emptied, and the operator vouched for the leader's, which had every change. Every open window then said `limit_reached`, an hour's at 565 of 2,913.

**The cause.** It is the price of the fix for [G1](bug-g1-lost-past.md#lost-versions-and-what-they-drew). Three voters that die at once look, to the other two, just like three that were cut off from them, went on, and died later.
In the second case they may have started gates and dealt them all of any window. The survivors hold and hear the same in both, so no rule can keep the bound in one and the units in the other.

**Why it is not narrower.**

- Short windows, and limits with no reserve, are not safe either. The lost changes may have raised a limit, or dealt a window to other gates than the surviving disk lists.
- The gates cannot bear witness. One that only the lost past listed may be dead, and nobody knows of it.
- A window that begins 5 s after the vouch is open already. One that began while the cluster waited for the operator is closed, and need not be if the empty keepers were seen before it began.
  But lost changes may have moved their votes to standbys that went on for longer. So we left that, and `limit reopen --all` overspends such a window by nothing if the cluster was indeed down.

**What was fixed.** Only the keeper's log and the command's help told of it, and the help promised that `limit reopen --all` opens every window. It opens those of an hour or more.
Shorter ones stay closed until they end, and token buckets start empty. The answer to `Vouch` has a new field, `closes_windows`, and the command prints all this if it is set.

**Tests.** `TestAVouchSaysWhetherItClosesTheOpenWindows`. `TestAVouchForTheLeadersOwnDiskClosesNoWindow` is expected to fail.
