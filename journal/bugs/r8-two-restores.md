# R8: two restores of one backup used the same versions

**Fixed, unless most keepers' clocks are wrong, and `restore --above VERSION` covers that.** The restoring machine's clock now has no part: [see the end](#no-single-clock).

**Found by** the outside readers of bea300c.

**How it showed.** A backup whose time or index was ahead of the restoring machine's clock was restored twice. Both went on from the same version, so a token from the first was honoured by the second.

**The cause.** In that case `Refound` added a constant to the backup's index.

**The fix.** It keeps that margin, which a clock that is behind needs, and adds up to as much again according to the time.

**Test.** `TestTwoRestoresOfOneBackupShareNoVersion`.

**A clock that is behind.** The part that goes by the time wraps every 68 minutes, so a second restore could begin below the first. A token from the first then got `version_ahead`, and running gates had to be restarted.
From format 8, the first leader of a restored cluster [skips versions](g1-lost-past.md#lost-versions-and-what-they-drew) once more, by the majority's clock, if the restore is over a minute behind that. So the restoring machine's clock may be decades behind.
`TestASecondRestoreGoesOnAboveTheFirstThoughItsMachinesClockIsBehind` shows that. Versions then go on from above the number that `restore` prints.

**One wrong clock.** The restoring machine's clock could put a restore ahead of the true time, so that a later one fell below it. It did so if it was ahead, and by the margin if it was behind a backup whose version went by the time.
We had argued that nothing could help, and had overlooked the other keepers' clocks. From format 8, that clock is believed only if it is within ten minutes after the backup's time.
Otherwise the history begins at a version that the backup alone gives, and the first leader skips by the majority's clock before any call is decided. `restore` prints the least version from which the cluster goes on.
`TestARestoreOnAMachineWhoseClockIsWrongLeavesRoomForTheNext` and `TestARestoreOnAMachineWhoseClockIsWrongGoesByTheKeepersClocks` show it.

**What stays open.** `TestASecondRestoreBeginsAboveTheFirstWhateverTheClock` is expected to fail. If most keepers' clocks are behind the backup's time, the leader adds the same margin.
That is ahead of the true time if the backup's version was itself set by the time within the last two hours or so. Most clocks being ahead, at a restore or at a recovery, does the same. A later restore with right clocks may then fall below it.

We tried a version that rises steadily with a slow clock, to meet the time's. It needs room between the backup's version and its time, and in just these cases that room is less than the margin.
To keep the margin even when the clock looks right would put a restore of a recent backup above a later one of an older backup, with no wrong clock at all.
And nothing can help once most clocks were ahead: a later restore has only the backup and the clocks, and neither tells of the earlier one.
Gates that outlive both do know of it, but no node need, and a stolen gate key that could move the versions could use them all up.
One clock alone can still put a restore ahead of another, but only if both are made within ten minutes of the backup. That is the price of printing the very version when a backup is fresh.

**A second reader** restored, twice, a backup that was taken after two recoveries, with power cuts in between. With right clocks each restore went on above all before it, and every lost token got `version_lost`.

**Another** cut the power at each of 60 moments in the first 3 s of restored clusters, with the restoring clock an hour ahead, an hour behind and right. Each history began above the last, and none was ahead of the time.

**A third found a hole in "from format 8".** A restore took a backup to be of that format only if a leader had been elected in it. So in an upgraded cluster, until its next election, one wrong clock still misplaced a restore.
It now goes by the backup's format (`TestOneWrongClockMisplacesNoRestoreThoughNobodyWasElectedSinceTheFormatWasRaised`, which failed before). That reader checked the argument for the rest, and added the sentence on gates.
The ten minutes are a choice and no proof: with none, `restore` could only ever print a lower bound.

**A fourth tried none.** Three restores on real processes passed, but `TestARestoreGoesBackToTheBackupAtAHigherVersion` failed, since the cluster no longer goes on from the printed version.
By reading, it also moves the trust from one clock to the leader's, so a fresh backup that is restored by a right clock could be misplaced by wrong keepers. It was not kept.

## No single clock

The ten minutes bought only an exact number to print, so they are gone. A history begins at its backup's version, and its first leader always skips by the majority's clock. `restore` prints a lower bound, and gates hear of two lost ranges in place of one.
`--above` begins it above a version that an operator knows, which also counts as lost. The expected failure used to run the branch for old backups. It now runs the leader's skip with slow clocks, and passes when it is given the first restore's version.
