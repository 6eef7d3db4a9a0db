# C26: a lowering does not hold in a window that was edited during an upgrade

**Open. No fix has been tried.** In [the seventh audit](audit-7.md), a window of 15 minutes was open when `upgrade finish` ran. It was lowered to 1,320 some 18 s later, and went on to 2,653.
Only windows from before the finish did so, and none passed the highest limit that it had had.

**What shows it.** In virtual time, a window of 1,000 is raised to 3,000 in format 7, and its gates are restarted in turn. The format is raised, and the limit is lowered to 700. Three histories of ten then end at 749 to 851.
The same steps hold in format 8, and so does a deploy in format 7 that follows no raise. We have not shown that the audit's run had this cause.

**The likely cause,** by reading, is in `Table.Resign` (`grant/successor.go`). A hand-over in format 7 leaves out the seats that a gate has from others, so after the finish no gate takes their part of a lowering.
That is [Q1](bug-q1-lowering.md), whose fix needs format 8.

**What to try.** A gate could treat a window that began before the finish as one with a missing gate, and go on withholding. Or a new gate could keep the seats in format 7 too, when its heir runs the new build. Neither would help with a hand-over that the older build has made, unless the first also covers the units that came with it.

`TestALoweringHoldsInAWindowThatSawEditsAndDeploysInFormat7` is expected to fail. The two tests beside it are its controls.
