# C7: `limit_reached` is said after a raise, and then taken back

**Open.** `limit_reached` means that retrying will not help (D25, B7). This is what is left of P8. No fix has been tried.

**How it showed.** On real processes (`go run ./lab/recorder -faults copies -seed 3`), gates were killed or given old disks, and a limit was raised while another region was cut off.
A window of 30 minutes said `limit_reached` for about 3 s at 577 of 1,070, and then allowed 65 more calls.

**Test.** `TestLimitReachedIsNotTakenBackAfterARaise` in `quota/safety` is expected to fail. One of four gates is killed and replaced, the rest of a window of 600 is spent, and the limit is raised to 1,070.
For 5 of 60 moments of the raise, a gate that has applied it says `limit_reached`, at 450 to 472 calls, and about 450 more are then allowed. A like story with no killed gate did not show it.

**The test shows the same wrong answer, but perhaps not the same cause.** It cuts off no region, and where we timed such stories the answer lasted for under half a second.
Some 6,000 random histories of kills, pauses, cuts and a raise gave one case, which had no cut either.

**Cause.** It is not established. An edit clears a gate's own mark that the window is spent. We suspect that a holder sets it again, from what other gates said before the raise (`spentEverywhere` in `quota/holder`).
