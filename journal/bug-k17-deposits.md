# K17: what a region's last gate lost as it stopped

**Two causes are fixed, and the third is open for a gate with no disk.** Readings found all three. None can overspend a limit.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A last gate with no `drain_delay` stopped 2.1 s before a minute began, and that minute allowed 50 of 100. | The gate handed over at once. It was still dealt a window that began just beyond its horizon, and could not open that to give it away. | If a window begins in the next 4 s, the gate waits until it can open its part, or knows that it has none (`awaitLastWindows`). | `TestALastGateHandsOverAWindowThatBeginsAsItLeaves` |
| A keeper dropped a deposit of 344 KB in silence. It takes limits of many billions, with draws. | A deposit was bounded by its accounts, and a keeper takes 256 KiB. | A gate begins another deposit at 128 KiB. | `TestNoDepositIsTooLargeForAKeeper` |

Both tests failed before. Such a stop takes up to 2.5 s longer. Windows of one second are never handed over, so a region whose last gate has not drained still has its part of them for about 2 s.

**What is open.** The log keeps 8 MB of deposits for a region. It dropped the rest, and told the gate that they were saved. In format 8 it confirms only those that it keeps, and the gate [keeps the others on its disk](bug-q2-lost-frames.md)
(`TestTheLogConfirmsOnlyTheDepositsThatItKeeps`). A gate with no disk still loses them. `TestTheLogKeepsAllThatALastGateWithNoDiskDeposits` shows that, and is expected to fail.
No fix has been built for it. Some bound must stay, since a stolen gate key can deposit, and a higher one only moves the point at which units are lost.
The real fix is to leave out the accounts that the gate never touched, and to hand their places over in one record, from which the heir derives their openings. That changes how windows are derived, so it needs the adversaries.

**A second reader** read `awaitLastWindows` for a wait with no end and for a window that it skips, and found neither. It also weighed a bound that grows with the number of accounts, and did not build that.
Gates that stop together each deposit every account, so the bound would have to grow with their number too, which a stolen key can raise.
