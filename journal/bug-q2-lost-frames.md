# Q2: units that were on their way during a cut were lost

**Fixed, in format 8.** A giver withdrew its units and sent them once. A keeper with no route, or a link that broke, dropped the frame, and the asker asked again. A cut of 3 s cost up to two thirds of a window.

A gate now keeps each frame that carries units of a window of over 10 s, or of a bucket that takes that long to fill, and sends it again every second until it is acknowledged or the window ends (`holder/resend.go`).
A repeat has the same number and only the units. The receiver remembers such numbers for as long as the sender keeps them, and does not acknowledge a frame whose account it has yet to hear of.
A gate that has owed an acknowledgement for 1.5 s is given no more. A gate that has handed over passes on whatever still reaches it, and waits up to 3 s for its own frames to be acknowledged.

`TestLostFramesCostNoUnitsAndBringNoFalseRefusal` and `TestUnitsThatComeAfterAHandOverArePassedOn` show it. The adversary's `stutter` overspends in 52 of 200 histories if a repeat is admitted.

**Costs.** Frames have two new fields, and each kept frame is acknowledged. The cells of the precision table moved by 0.05 of a point at most.

A second reader tried repeats across a raise of the format and across hand-overs, and found no unit that was received twice.

**Still open: units are lost if their sender stops before the cut heals.** It cannot take them back, since it may be only the acknowledgement that was lost. A fix would leave the kept frames in the log, under their numbers,
for the gate that they were sent to. That needs a keeper, which a sender that is cut off often lacks. `TestUnitsOutlastASenderThatStopsDuringACut` shows it, as an expected failure.
