# W16: what the fix of W6 cost after a boot, and with no leader

**Fixed, but for two cases that no fix can serve together.** After a loss of power, gates that restart wait until 30 s after it. And short limits stop once most voters' disks have stalled for 30 s. The first breaks D2 and D71 if the machines are back sooner.

**Found by** the simulation, in which seed 24 of `quota`, for one, showed the cost of the fix to W6.

**How it showed.** [W6's fix](w5-w6-horizon.md) kept every horizon within 30 s of the log's time, and a voter whose machine had booted assumed the worst. So short limits stopped after 30 s with no leader.
After a boot, even a clean one, restarted gates were dealt nothing for up to 30 s from the restart. So were gates that had stayed up, since a keeper's restart drops them from a roster, and nothing was sealed meanwhile.

**Fix** (`anchor.go` and `horizon.go` in `replog/replica`).

- A voter writes a ceiling with its hard state, 30 s ahead, and gives no horizon past the one on its disk. While the log stands still it writes one every 15 s. So limits go on for as long as most disks work, and the wait counts from the last write.
- A keeper that stops cleanly lowers its ceiling to its last horizon, so a boot after that costs nothing.
- Once every voter has answered, a seal is written though it is up to 34 s ahead. Gates that stayed up then go on by their old parts.
- The log's time no longer bounds a horizon. So a voter that has booted, or was down for 30 s, counts towards no seal until it has heard a majority of the other voters, or every voter's claim.

**Why the rest cannot be fixed.** Take two histories. In one, every disk stalls at time T, gates go on for S seconds, every machine loses power, and they boot with clocks that say T + D. In the other, the power is lost at T and returns D later.
The disks, the clocks and the uptimes are the same in both, so the cluster does the same in both. If D is less than S, whatever it deals of the windows up to T + S is dealt twice in the first.
So it must wait after a power cut for as long as it goes on in a stall. The scenario `no-leader` demands 25 s of stall, to which a horizon adds 2 s. A bound of 7 s was tried, and failed that scenario.
No witness changes that. A gate or a keeper that stays up may have been cut off for those S seconds, and so knows only how long the others were away by its own clock.
If its machine was frozen for as long, that is D in both histories, and promise 4 makes no exception for a frozen machine. A gate's disk that notes its horizon is the same in both if it stalled too, or was rolled back.
The voters whose disks still work could note the others' horizons, but at most two of them work in a stall, and any two disks may be lost.

**Tests.** `TestAHorizonGoesOnWhileTheLogStandsStill`, `TestABootAfterACleanStopPutsOffNoChange` and `TestNoHistoryForgetsAHorizon`, an adversary, are in `replica`. The first used to demand the stop after 30 s, which `TestAHorizonStopsLongAfterTheDisksHave` now does.
`TestShortLimitsGoOnForAsLongAsThereIsNoLeader` and `TestShortLimitsGoOnAfterABootThatNeedsNoWait` are in `lab/sim`. `TestShortLimitsAreDealtSoonAfterEveryMachineBoots` and `TestShortLimitsGoOnThoughEveryDiskStallsForLong` show what is left, and are expected to fail.

A power cut in the simulation now boots the machines, except in the older plots of quota. Those keep their time limits, which a boot cannot meet. The new plot `boots` plays their storm with real boots, and judges shares from 30 s after the last power cut.
A copy of a disk that is put back after a boot counts as a power cut at the time of the copy, since nothing tells them apart. That plot found that a clean stop just after a crash kept the wait, and that a second crash lengthened it. Both are fixed.

**Cost.** One more write at a clean stop. Reports gain a field, which older keepers ignore. If a voter rejoins without ever hearing a third other voter, and two regions then die, no change to the list of gates comes into force until one returns.

**A second reader found that a change of voters could forget a horizon, and that is fixed.** Every clock stepped back while the log stood still, those of three voters last. A standby then took the vote of one of the three,
and with the other two voters it would have sealed a change 25 s inside the time that gates had used. The build before these fixes had the same hole. A standby now has no floor until it votes, and then takes one from the voters that have committed its promotion.
So it counts towards no seal for a round trip or so. `TestAStandbyThatTakesAVoteTakesOverItsHorizon` shows it.

**A third reader broke that, and it is fixed from format 8.** The standby died as it was promoted, and so took nothing over. Then every keeper restarted, and the other two that had run ahead lost their disks.
The demoted keeper's claim was no longer asked for, and a change was sealed 21 s inside used time. The entry that ends a move of a vote now records the old voters' horizon in the position, and no seal of that era is earlier.
`TestAHorizonOutlastsTheMoveOfAVoteToAStandbyThatDies` shows it, and that a standby which only restarts was safe already. If most old voters do not know their own horizons, the move ends without one, or dead voters could not be replaced.

The second reader also ran real keepers of both builds through promotions, a crash and a stop of all, a wiped disk and a downgrade. No limit was passed, and shares came back after each.
The test of stalled disks has its 28 s back. The plot `boots` had excused any old disk from the time of the latest copy. It now goes by the copy that was put back, and only if its machine has booted since.

**One clock that stepped ahead just before an outage put every change off, and that is fixed** (`quota`, seed 9065). Its keeper's claim covered the time on its clock, which its horizon had not been allowed to reach.
`TestAClockThatStepsJustBeforeEveryKeeperStopsPutsOffNoChange` shows it. It was still so if the clock had been ahead for long enough that the horizon did get there. Every voter must take the highest claim,
since two others may have given the same horizon and now have old disks.

**That is fixed too.** A proof takes the lowest horizon of a majority, so one that is ahead of most voters' is of no use to anybody. A voter now gives none that is over a second ahead of both the log's time and most voters' clocks, which it has from their reports.
A lower horizon is always safe, and no format changes. `TestAClockThatWasFastForLongBeforeEveryKeeperStopsPutsOffNoChange` shows it, and `TestHorizonsFollowAStepOfMostClocksThoughTheLogStandsStill` shows that a majority is still followed.

**Seed 9101141 of `heirs`** gave a tenant half of its limit after the calm, at c5480f7, and nobody knew why. Three voters had restarted in a storm and joined while there was a leader, so none had taken the claims as a recovery does.
Each had a floor that was loose by about 10 s, and could lower it only on the word of three others, of which two were waiting likewise. So the rosters were sealed 11 s after the calm.
The rule that a voter also takes the bound of all claims fixed that: on that commit the seed passes with this page's fix, and fails with the fix less that rule.
The rule had no test in `replica`, and now has `TestThreeVotersThatMissedARecoveryDoNotWaitForEachOthersFloors`.

**A fourth reader** read the bound by most clocks and the horizon that a move records, saw each one's test fail without it, and found no fault. The older test of a standby's horizon still fails without its own rule.
