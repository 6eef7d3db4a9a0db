# K17: what a region's last gate lost as it stopped

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Two causes are fixed, and the third is fixed unless the whole cluster stops, or a hand-over is of about a million accounts.** Readings found all three. None can overspend a limit.

**Found by** the outside readers of bea300c, by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A last gate with no `drain_delay` stopped 2.1 s before a minute began, and that minute allowed 50 of 100. | The gate handed over at once. It was still dealt a window that began just beyond its horizon, and could not open that to give it away. | If a window begins in the next 4 s, the gate waits until it can open its part, or knows that it has none (`awaitLastWindows`). | `TestALastGateHandsOverAWindowThatBeginsAsItLeaves` |
| A keeper dropped a deposit of 344 KB in silence. It takes limits of many billions, with draws. | A deposit was bounded by its accounts, and a keeper takes 256 KiB. | A gate begins another deposit at 128 KiB. | `TestNoDepositIsTooLargeForAKeeper` |

Both tests failed before. Such a stop takes up to 2.5 s longer. Windows of one second are never handed over, so a region whose last gate has not drained still has its part of them for about 2 s.

**The third cause.** The log keeps 8 MB of deposits for a region. It dropped the rest, and told the gate that they were saved. In format 8 it confirms only those that it keeps, and the gate [keeps the others on its disk](q2-lost-frames.md).
`TestTheLogConfirmsOnlyTheDepositsThatItKeeps` shows that: without the fix the log keeps 120 and confirms 147.

A gate with no disk still lost them. So once 6 MB wait for a region, the log now gives the oldest to a gate of another, as it would have after a minute (`makeRoom`). `TestDepositsThatFillTheirRegionsRoomGoToAnother` fails without that.
Each deposit is still delivered once, so the bound is not touched. The cost is that the region must ask for those units when it returns. The two older tests now have no gate in any other region, since the log would otherwise never be full.

**What is open,** for a gate with no disk. If no region has a gate left, all beyond 8 MB is lost: `TestTheLogKeepsAllThatALastGateWithNoDiskDeposits` shows that, and is expected to fail.
By reading, a keeper also queues only 256 deposits, which is about a million accounts, and the gate does not stay for long enough to send many more.

The first attempt was the one above. The second raised the bound to 64 MB. That passes the test, but only moves the point at which units are lost, and a stolen gate key could then make every keeper hold eight times as much. Some bound must stay for that reason.
To leave out the accounts that the gate never touched would move the point too, and not at all where every tenant has calls. An account with calls needs a record of what is left of it, so no bounded log can hold every hand-over.

**A second reader** read `awaitLastWindows` for a wait with no end and for a window that it skips, and found neither. It also weighed a bound that grows with the number of accounts, and did not build that.
Gates that stop together each deposit every account, so the bound would have to grow with their number too, which a stolen key can raise.

Another read `makeRoom` for a deposit that is delivered twice, for keepers that would choose different gates, and for a change in format 7, and found none. The two older tests are as strict as before: the log is still full in both, and the case that they had is now the plain test.
