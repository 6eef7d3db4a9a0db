# C18 and C23: edited windows end short during deploys

**Fixed, in format 8, by the fixes for [C16](c16-listed-after-its-farewell.md), [C17](c17-draw-missed-by-a-snapshot.md) and [Q2](q2-lost-frames.md).** We made C23 happen again on a build from before those, and traced it.
C18 we could make happen only in virtual time, so its cause is likely and not proved.

**Found by** [the seventh audit](../audits/audit-7.md).

**How they showed.** In [the seventh audit](../audits/audit-7.md), no gate was killed or paused. Windows that were lowered said `limit_reached` at 642 of 906 and at 641 of 750 (C23), and one that was raised said it at 233 of 236 (C18).
The runs were on 1e562c5 and 9e18b78, whose packages `holder` and `grant` are the same.

**The cause of C23.** We had those builds write down each change of the roster, and what each gate held. `-faults tangles -seed 707` on 1e562c5 then told a window `limit_reached` at 77 of 92, after it had been lowered from 154.
Nothing was lost. One gate was withholding the other 15, as [a lowering does](q1-lowering.md) once a gate is dead. The ledger had taken two gates for dead, and both had stopped cleanly.

- One said its farewell, and an old list named it again 115 ms later. The next list dropped it, and no second farewell could come. That is C16, which had not been seen in a log before.
- The other stopped a second before the first roster that listed it. It had no number, and so said no farewell. That is Q2's gate that never heard that it was listed.

Reruns of the audit's runs 6 and 7 on 9e18b78 showed nothing. Their cores were crowded, and they had only half as many faults.

**The likely cause of C18.** Once a gate has gone, a raise waits in the reserve, and gates draw on it. Those builds lost what the log gave to a gate that stopped as it started, and the draws that a snapshot skipped.
These are the histories that ended short in virtual time, of 300 for each row. All have clean stops and cuts.

| Edits | Other faults | On 9e18b78 | Now |
|---|---|---|---|
| Lowerings | Old lists | 6 | 0 |
| Lowerings | Gates stop as they start | 6 | 0 |
| Raises | Old lists | 0 | 0 |
| Raises | Gates stop as they start | 7 | 0 |
| Raises | Snapshots | 52 | 0 |

Four of those seven were short by only one or two units, much as C18 was. Its run kept the whole log, so a snapshot is the less likely cause.

**Tests.** `TestLoweringsCostNoUnitThoughOldListsNameStoppedGates`, `TestLoweringsCostNoUnitThoughGatesStopAsTheyStart` and `TestRaisesCostNoUnitThoughGatesStopAsTheyStart` fail on 9e18b78. The costs are on the pages of the fixes.
