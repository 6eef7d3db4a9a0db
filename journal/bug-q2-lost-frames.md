# Q2: units that were on their way during a cut were lost

**Fixed, in format 8.** A giver withdrew its units and sent them once. A keeper with no route, or a link that broke, dropped the frame, and the asker asked again. A cut of 3 s cost up to two thirds of a window.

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

**A gate that stopped while it was cut off also lost the draws and deliveries that it had not heard of, which is fixed.** The ledger now keeps a record of each for 10 s, or an hour if the gate has left the roster.
The gate's receipts name the last that it had, and later ones go to another gate (`ledger/given.go`). `TestADrawOutlastsAGateThatIsCutOffAndStopsBeforeItHearsOfIt` failed before. It costs a row for each gate that an entry gives anything.

**Still open: such a gate cannot hand over what it never knew was its own.** That is its part of a window that begins during the cut or just after it, or a delivery if it never heard that it was listed.
Recorded runs ended at 60 and 80 of 100 by what seems to be the first, and one of those windows began 9 s into the cut. The second showed in one of 3,000 histories. Neither fix above reaches them, since the gate may not open that window, and has no number to make a deposit under.
A fix would put the gate's last horizon in its receipts, and have the roster name an heir for its later windows. We have not tried it. `TestAGateThatStopsDuringACutPassesOnAWindowThatItCouldNotOpen` shows it, as an expected failure.
