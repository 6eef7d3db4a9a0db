# Four planted bugs were missed

After the fixes to short windows, `make plant` caught 20 of its 23 bugs at 91876cd. In the other three runs no window was overspent, so the verifier was right, and the bugs had not taken effect.

**Found by** a run of `make plant` at 91876cd.

| Bug | Why | Now |
|---|---|---|
| `receive-a-frame-twice` | Frames that carry units now have a test for repeats of their own, which the plant left in. | It takes out both tests, and is caught. |
| `draw-a-newcomers-seat` | The window ended at exactly 5,000 in the two runs that we read, where bea300c's ended at 5,004. A seat shrinks by what was drawn of it. We did not find why that now happens in time, and it is not the collection of debts. | The seat no longer shrinks either. The window ends at 5,008, and that is caught. |
| `overdraw-the-reserve` | We do not know. It would not show if the first draw took the whole reserve. | Unchanged. The next run allowed four times the limit, and was caught. So this plant can miss by chance. |

At ebda0c7 those three were caught, and `trust-an-old-disk` was missed. Since [G2](g2-p7-unconfirmed-versions.md), a keeper feeds only what it has heard to be confirmed, which stopped that bug too.
The plant now takes that out as well, and is caught with 152 violations. [A second reader](loosened-limits.md#changes-that-had-no-second-reader) found that sound.

**`overdraw-the-reserve` no longer hangs on chance.** A draw is for 3 s of a region's calls, and the scenario's reserve is 950 units at 1,000 calls a second, so the first draw can be all of it. To forget earlier draws then does nothing.
The plant now remembers half of each draw, which overdraws by about the reserve whatever the draws are. That is a smaller excess than before.

No scenario, seed or check of the verifier changed.

**A second reader** read both edits and found them sound: each takes out a second guard against the same bug, and the verifier must still notice 8 units in 5,000, where it was 4.
