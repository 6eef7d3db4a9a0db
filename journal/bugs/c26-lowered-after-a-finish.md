# C26: a lowering did not hold in a window that was open when an upgrade was finished

**Gone with format 7.** Nodes run only in formats 8 and 9, and a migrated disk begins a new epoch, so no window spans that finish. The recount that this page describes has been deleted.

**How it showed.** In [the seventh audit](../audits/audit-7.md), a window of 15 minutes was open when `upgrade finish` ran. It was lowered to 1,320 some 18 s later, and went on to 2,653.

**Found by** [the seventh audit](../audits/audit-7.md).

**The cause** is in `Table.Resign` (`grant/successor.go`). A hand-over in format 7 passes on a gate's units, but not its seats or its draws. No gate derives those again, so a lowering does not reach them, and the debts add up to too little.
Nothing records how much is missing. To keep them in format 7 would change a message, and would not help with a hand-over that bea300c has made.

**The fix** is to count the window again when it is lowered, and at each later edit (`holder/recount.go`). Every gate withholds all that it has, and sends it to one gate. That gate asks the regions what they have spent, and releases only what the limit has room for.
If the reserve is too large, it draws the excess and withholds that too. This only moves units or holds them back, so it cannot pass the highest limit. It changes no format or message.

It applies only to a window of over 10 s and under an hour that was dealt before the finish or within 10 s of it, and that has since lost a gate. Gates cannot tell the start of an epoch, as after a restore, from a finish, so the same goes for that. Otherwise a cluster that began in format 8 never does it.
A window that may have lost a raise in format 7 is also no longer called spent while its limit has room. It says `share_empty`.

**Our first versions still went over,** by 1 to 4 calls, in 13 of some 22,000 histories. Both causes have a test.

- Two gates' shrunken draws can make one unit more when they are gathered, and nobody withheld that (`TestARecountWithholdsTheFractionsOfDraws`).
- A region said that it was dry while one of its gates had released units, so their room was found twice (`TestARecountReleasesItsRoomOnlyOnce`). That was [Q19](q19-taken-for-dry.md). Since its fix, that test passes even without the rule that room is released once, so `TestARecountDoesNotReleaseTheSameRoomTwice` tests the rule directly.

**What shows it.** `TestALoweringHoldsInAWindowThatSawEditsAndDeploysInFormat7` ended at 749 to 851 of 700, and now ends at 700. The other tests of `finish_test.go` mix edits, deploys and faults about the finish.

On real processes, twelve tenants each spent 600 of a window of 15 minutes. Meanwhile ten gates of bea300c were restarted, and then every node was upgraded. The limits were lowered 18 s after the finish.

| New limit | Without the fix, the windows ended at | With it |
|---|---|---|
| 1,320 | 1,350 to 1,719 | 1,320, and `limit_reached` |
| 700 | 812 to 1,375 | 700, and `limit_reached` |

We ran the audit's own flags again twice, on an overloaded machine. With the fix as it stands, 3 of 155,829 allows after the finish were over their limit, which had been lowered 37 s before the finish.
No later lowering was passed, and no window said `limit_reached` early. With the first version, 2 of 126,013 allows were over their limit. They came just after a hand-over, while a region was cut off.
The first cause above would explain them, and so would [Q1](q1-lowering.md). No window said `limit_reached` early after the finish, and six of 86 ended with `share_empty`.

**Costs,** all only in such a window.

- Its calls are refused during the count. On real processes that was for 2 to 3 s, and some gates still refused a call at 5 s. During a cut and deploys it was 14 s.
- Its units are at one gate for a while, so that gate's death then loses them all.
- Room is released only once. If a gate returns in debt and is paid with released units, the window ends short by those.

**Still open.** What format 7 lost stays lost, since nothing tells it from what was spent. A lowering from before the finish is not counted again, and Q1 applies as in any window.
Of 12,000 histories none went over its limit, and ten ended short. Six were 2 units short, which callers with another rhythm then got. Two were 20 and 251 short after faults in format 7, and two were 1 and 2 short after a gate's silence. Of 6,000 more, none went over, and three ended 2 short.
`TestAWindowThatSpansAFinishLosesNoUnitsToFaults` and `TestALoweringFromBeforeAFinishHoldsAfterIt` are expected to fail.

**A second reader** found Q19, and that a restore can start a recount too (`TestAWindowThatOpensJustAfterARestoreEndsAtItsLoweredLimit`). Of 12,000 histories none went over its limit or said `limit_reached` early, and seven ended short.
One was 1,072 short, because two units that gates kept passing to and fro held up the count.

- **Raises.** A raise alone starts no recount. In 300 histories 191 was raised to 354 after a deploy in format 7 and the finish. None said `limit_reached` early, and three ended 1 or 2 short.
- **Faults.** With a gate or a region that was already dead, a lowered window lost about that one's part, as it did without the fix. If the gate that gathers dies during the count, the window has only its reserve left. The same holds while two listed regions cannot reach each other. A wrong answer is worse than those, so the fix stays.
- **A plan of 120,000 tenants,** with windows of half an hour, was lowered on real processes, with five gates and then ten on three cores. Its tenants were refused for about 3.5 s each, and the last until 5.5 s after the edit. Other tenants were never refused.
  No key was allowed later than 1.04 s after its revocation was acknowledged, and the slowest acknowledgement took 2.75 s. In a simulation, each of ten gates used 5 s of processor time, and sent 15 MB.

## An early `limit_reached` after the finish

The [eighth](../audits/audit-8.md) and [ninth](../audits/audit-9.md) audits saw three such windows say `limit_reached` with room left. No gate was killed in any of them, so it was not [Q16](q16-killed-gates.md).

**The cause** is that a holder calls a window spent once no gate has units, and takes the rest for forfeited. The exception above held only if the window had lost a gate, and no gate was missing. Each condition left a gap.

- **No gate stopped.** In run 60, no gate stopped during the minute that ended at 93 of 100, but keepers were restarted in format 7, where a lost frame is not sent again.
  `TestAWindowThatLostFramesInFormat7IsNotCalledSpent` said `limit_reached` at 259 to 887 of 1,000.
- **A gate was missing.** If the last word of a gate that stops does not reach the log, the gate is taken for dead, and all that format 7 had lost was then called forfeited too.
  `TestAWindowThatLostARaiseInFormat7IsNotCalledSpentOnceAGateIsMissing` said it at 2,000 of 2,700. This fits run 20, which said it at 341 of 452. Its limit was edited every few seconds through deploys in format 7,
  and 3 s before that answer a gate of that region had stopped just as its keeper went down. Only the logs and the verdict of that run were kept, so that is not proved. Run 49 was not traced.

**The fix** is `mayHaveLostUnits`. A window that was dealt before the finish is not called spent while its limit has room beyond what is known to be spent. It changes only the reason for a refusal, and does not apply within an hour of the start of an epoch.
`TestOnlyAWindowThatSpansAFinishIsSparedItsForfeits` shows that other windows are as before. Of 600 histories with edits and overlapping stops, some of which lost a gate's last word and its disk, 145 said `limit_reached` early without the fix, and none with it.
A tester then upgraded real processes from bea300c, and killed keepers in format 7. Five windows of eight lost units, and all five said `share_empty`. The 19 windows that were really spent said `limit_reached`.

That tester found a fault in the fix. A gate replays its copy at each start, and took that moment for the finish, so later windows lost their `limit_reached` too. The finish is now dated by the log. `TestAFinishThatIsReplayedDoesNotSpanALaterWindow` failed before that.

**The cost.** If a gate is killed in such a window, or what it spent is otherwise lost, the window says `share_empty` until it ends, even if it is spent.

**Still open.** Before the finish nothing has changed. A gate that was told then that the window is spent can answer so until a call has made it ask again. `TestAGateForgetsAtAFinishThatAWindowWasCalledSpent` is expected to fail.
