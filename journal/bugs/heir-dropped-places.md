# An heir dropped the places of a second region

**Fixed,** in every format (`grant/successor.go`). A gate keeps such places as *strays* until it can open their window.

**How it showed.** In the simulation, a limit of 900 that was lowered to 300 allowed 492, long after the lowering and with no crash. Of the first 300 histories in `safety/crossed_test.go`, one ended at 1,013 of 906 and another at 50 of 40.
No window passed the highest limit that it had had.

**The cause.** A gate holds the places of one region as they are, and turns those of any other into seats. That needs a horizon which covers the window. Without one it kept the units and dropped the places, so no later edit reached those units.
A gate is fed before it is given its proof, so this meets one that is catching up after a cut, or loading a snapshot. The hole is in c367350c too. Format 9 made it likelier, since a lowering now sends every region's deposits to one gate at once.

| Option | Verdict |
|---|---|
| Turn places into seats with no horizon | The gate might go by another roster than the one that dealt them. |
| Deliver only to a gate that is in touch | The log cannot know that. |
| Keep the places, and what was issued for them, until the window opens | Chosen. It changes no message, and costs nothing for an account that has none. |

An heir that stopped before it could ever open the window passed on the units and no places at all, and the same lowering then allowed 692. It now passes on what it inherited as it came, in one message for each region.

`TestAnHeirThatCannotYetOpenAWindowKeepsEveryRegionsPlace` failed first in both ways.

`TestALoweringHoldsWhenHeirsStopBeforeTheyHaveCaughtUp` later stopped heirs at any point of the log, with and without a proof, and found nothing more.
