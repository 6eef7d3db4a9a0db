# Q2: units that were on their way during a cut were lost

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed, in format 8.** A giver withdrew its units and sent them once. A keeper with no route, or a link that broke, dropped the frame, and the asker asked again. A cut of 3 s cost up to two thirds of a window.

**Found by** the outside readers of bea300c. That a lost message loses its units was already known, from our own runs of `spendable`.

A gate now keeps each frame that carries units of a window of over 10 s, or of a bucket that takes that long to fill, and sends it again every second until it is acknowledged or the window ends (`holder/resend.go`).
A repeat has the same number and only the units. The receiver remembers such numbers for as long as the sender keeps them, and does not acknowledge a frame whose account it has yet to hear of.
A gate that has owed an acknowledgement for 1.5 s is given no more. A gate that has handed over passes on whatever still reaches it, and waits up to 3 s for its own frames to be acknowledged.

`TestLostFramesCostNoUnitsAndBringNoFalseRefusal` and `TestUnitsThatComeAfterAHandOverArePassedOn` show it. The adversary's `stutter` overspends in 52 of 200 histories if a repeat is admitted.

**Costs.** Frames have two new fields, and each kept frame is acknowledged. The cells of the precision table moved by 0.05 of a point at most.

A second reader tried repeats across a raise of the format and across hand-overs, and found no unit that was received twice.

**Units were also lost if either gate stopped before the cut healed, or if a region's last gate stopped with no keeper in reach.** The second cost whole windows in the rows `sigterm-keepers-first` and `sigterm-shuffled` of `spendable --window 30m`. Both are fixed, in format 8.

- A deposit has a serial, and the log takes each once (`ledger/depositor.go`). So a gate sends it until the feed says that it is taken. What is left goes in the file `deposits`, which the gate's next incarnation sends (`gate/depositfile.go`).
- A gate deposits the kept frames that it can no longer repeat. The log passes each to its receiver, which admits a number once by whichever way it comes.
- A gate that stops then admits no more, and deposits its receipts. A frame that those do not list becomes an ordinary deposit.

This also ends two silent losses: a deposit is split before it is too large for a keeper, and one that the log has no room for is sent again.
`TestUnitsOutlastASenderThatStopsDuringACut` and `TestCleanStopsDuringCutsAndPausesCostNoUnit` failed before. The adversary's `desert` attacks it, and every start reads an old file again.
It costs a row for each gate that has stopped, fields in deposits and in the feed, and at each clean stop a write to the disk and one more commit. With no keeper in reach, a stop takes up to a second longer.

**A gate that stopped while it was cut off also lost the draws and deliveries that it had not heard of, which is fixed.** The ledger now keeps a record of each until the gate has been in the roster for 10 s on end, or for an hour.
The gate's receipts name the last that it had, and later ones go to another gate (`ledger/given.go`). `TestADrawOutlastsAGateThatIsCutOffAndStopsBeforeItHearsOfIt` failed before. It costs a row for each gate that an entry gives anything.

**Such a gate also lost its part of the windows that it could not open, which is fixed.** Those began during the cut, or belonged to a limit that was made during it. Recorded runs ended at 60 and 80 of 100.
If the keepers had stopped first, a window that began before the cluster was started again was lost whole.
A gate that stops before it knows that it is out of the roster now renounces every window beyond the furthest horizon that it has had, and says so in one message of its last deposit (`grant/unopened.go`).
The gate that is given the deposit waits until the roster has moved on, and then derives those openings as it would after a hand-over (`holder/unopened.go`).
`TestAGateThatStopsDuringACutPassesOnAWindowThatItCouldNotOpen` and the first three tests of `safety/partings_test.go` failed before. The adversary's `slip` attacks it.
Our first version overspent on real processes, with 3,710 calls of 3,500. It sent an entry's index in one field, which cut it short once versions had skipped, and no simulation skips.
`TestAnHeirAdoptsOnlyWhatWasRenouncedThoughVersionsHaveSkipped` shows that.
It costs such a stop a deposit, and the heir a pass over its accounts. Until the heir has made that, no window is called spent.

**A second reader found three more faults, which are fixed.**

- **A slow bucket could be overspent,** with 198 calls of a burst of 100. A frame had arrived, its acknowledgement was lost, and it lay in the file `deposits` for four hours. By then its receiver had forgotten it, and took it again.
  A gate now empties a frame that is over an hour old before it sends it to the log. `TestAFrameThatLayOnADiskForHoursIsNotReceivedAgain` shows it.
- A gate with a copy of another's folder sent that one's deposits again and again, since no keeper takes them from it. Meanwhile it never said that it was dry. It now drops them (`TestAGateWithACopyOfAnothersFolderStillCallsAWindowSpent`).
- A deposit with an unknown field, from a stolen key, made the log refuse the whole entry, with other gates' draws and the keeper's list of gates. A keeper now leaves it out (`TestADepositWithAnUnknownFieldDoesNotSpoilItsEntry`).

By reading, an old file does no harm after a restore, a new era or a crash. After a rollback of most disks a deposit can be delivered again, which is the open part of [G1](g1-lost-past.md).

**A gate that never heard that it was listed lost what it was given, which is fixed.** It had no number to make a deposit under. It now sends receipts under its name, which renounce every window, even if it has yet to load the ledger.
If no roster has listed it by then, [none will](c16-listed-after-its-farewell.md). Until it has a number it admits no kept frame, so it has no units of its own to lose, and the sender repeats the frame a second later.
It may not yet have read its file `deposits`, so it adds to that file and does not write over it.
`TestAGateThatStopsBeforeItHearsThatItIsListedPassesOnWhatItWasGiven` and `TestAGateThatStopsAsItStartsKeepsTheDepositsOfItsLastStop` failed before. The adversary's `blink` attacks it.

**A third reader found three more losses in that hand-over, which are fixed.** Each has a test in `safety/unspent_test.go` that failed before.

- A gate that knew of no limit of 10 s to an hour made no deposit, and so lost its part of the cluster's first. Now every stop that is out of touch makes one, which costs a write to the disk.
- A gate neither opened nor renounced a limit that it had heard of, if no proof had come since. Its reach now also says by when its windows were dealt.
- A gate that had given up its lease to load a snapshot could open nothing, and so handed nothing over. A gate that stops now goes by the furthest horizon that it has had.

**A gate that stopped before a seal lost the rest of its opening, which is fixed.** While a change is not sealed, a gate has only the least that it may turn out to be dealt, and could name no place to hand over.
That cost units in 9 of 1,000 histories with slow seals and gates that stop just after they start. Such a gate now names itself by its number, and its heir derives that gate's opening (`Undecided` in `ledger/places.go`).
`TestAGateThatStopsBeforeASealPassesOnWhatItTurnsOutToBeDealt` and `TestFaultsThatOverlapCostNoUnit` failed before. The adversary's `waver` attacks it, and found no overspend in 3,000 histories.
It costs one more field in a hand-over, which names at most 32 such gates.

A fourth reader read `Resign`, `Seats.Gates` and `UnlistedFrom`, and mixed every weather in 1,200 histories: slow seals, snapshots, old lists, early stops, lowerings and, in half of them, kills.
No window was overspent, no `limit_reached` was taken back, and no unit was lost without a kill.

A window that ended at 30 of 100 was no fault of a hand-over. Its usual region was killed 0.7 s into it, and had been refusing the tenant until the edge.
Such a region asks for the next window's units in advance. In virtual time it then held 81 to 98 of 100.

A rerun of `-faults tangles -seed 707`, in which C18 had shown, had no false `limit_reached`. An upgrade from format 7, with a step back, overspent none of 289 windows.
Its cores were crowded. A window that began in format 7 still ended at about 2,700 of 3,810.

## A window that ended at 262 of 277

One run of `usage-stops.yaml`, with seed 699989370219 and before the fix for seals, ended a window of a minute at 262 of 277, with no kill and no edit.
**Two faults can do that, and both are fixed.** The record has no entries of the log, so we cannot prove that either was the cause.

**A gate gave up on a slow disk too soon.** A gate that stops with no keeper in reach has only the file `deposits` for its units. It waited 2 s for that write, where it waits 10 s for its marks and its usage.
The rest of the stop took about 4 s more, and if the process ended before the file had its name, the units were lost. That scenario stops two gates in just this way.

It now waits 10 s (`saveDeposits` in `gate/depositfile.go`). `TestAStopWithNoKeeperWaitsForASlowDiskToTakeItsDeposits` failed before.
On real processes, with that write made to take 8 s, a window said `limit_reached` at 228 of 277 before the fix, and none said it early afterwards. A write of 4 s lost nothing even before.
The cost is that a gate whose disk hangs can take 8 s longer to stop.

A second reader saw that test fail without the fix, and read the rest. The gate has stopped listening by then, so it decides nothing, but its farewell waits too. A write that lands late holds only deposits, and the log takes each of those once.
If the disk hangs and no keeper answers, the waits of a whole stop add up to about 55 s, where systemd and the chart allow 60. A kill before then loses nothing that a hung disk would have kept.

**A gate stopped before a seal,** as above. `TestADeployAndThenStopsDuringACutCostNoUnit` plays the scenario's faults in virtual time, with seals that are up to 14 s late.
On the build before that fix, 12 of its 100 histories end short, and one at exactly 262. But none of 600 did so when the log, the seals or a region's feed were held up for only 3 s.
And when we ran the seed again on that build, the slowest seal took 1.9 s, where it would need about 6.

We found no third cause. `safety/squall_test.go` mixes stops with lost, late and repeated frames, late seals, a log that stalls, edits, stops of every gate and rosters that flicker. None of 13,500 histories lost a unit.
Two replays on real processes, with 60 such tenants, ended all 240 windows at exactly 277.
