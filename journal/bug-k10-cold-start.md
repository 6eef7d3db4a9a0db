# K10: a cold start of many gates made them stale

**Partly fixed.** The heartbeat and the choice of keeper no longer wait for quota. We could not run a hundred gates, so we do not know that their cold start is cured.

**How it showed.** [A cold start on 100 gates](ten-million-again.md#the-cold-start-got-worse) gave 11.6M `stale` answers. The feed has since stopped waiting for quota beyond what its lease allows.

**What still waited.** Quota's loop sends the heartbeat, and it queues for the holder's lock. A keeper drops a gate from the roster after 600 ms of silence, and that change makes work for every other gate.
The loop that chooses a keeper also took the broker's lock.

**The fix.** While quota's loop is held up, each lane to a keeper sends an empty message in place of the heartbeat (`keepHeard`). It does so for 10 s at most, and only under a lease, so a gate that has hung is still dropped.
Another goroutine tells the broker of the choice of keeper.

**Test.** `TestAHolderThatHangsHoldsUpNoHeartbeat`.

**The runs** were of `hundred-gates.yaml` for 40 s, with everything on four cores of a busy machine. Each is one run.

| Gates | Calls a second | Cores used | `stale` |
|---|---|---|---|
| 20 | 10,000 | 3.4 | 0 |
| 40 | 20,000 | all 4 | 26,186 of 808,000 calls, and the leader was deposed three times. At bea300c, 7,697. |
| 100 | 20,000 | | We stopped it before the cluster was up. |

With 40, the keepers too were starved of time, so that run says nothing of what gates wait for. We did not find out why it was worse than at bea300c. No answer was wrong in either run of this build.

**A second reader** repeated the run of 40 gates for 30 s, on a machine whose load was from 140 to 340, and did not find the cause either.
At bea300c two runs had 144 and 4,022 `stale` answers, and changes paused for 1.6 s at most. Four runs of later builds had from 6,381 to 118,295, with pauses of 5 to 31 s, and a fifth did not finish.
It is not that gates change keepers more often: they did so 1,650 to 1,950 times at bea300c, and no more in those four. The worst of them was of 474ce76, before the fixes of G2 and O1 and before keepers judged their leader.
With five gates and cores to spare, neither build was `stale` or paused for 300 ms, and the later one took 7% more CPU.

**The fixes made this worse.** We ran the 40 gates again at ebda0c7, on four cores that ran nothing else, with seed 835145277922. The three runs had 8,776, 22,859 and 22,871 `stale` answers,
and bea300c's had 2,170, 2,106 and 530. Both builds filled the cores, and changes paused for under 3 s. In the two worst runs, gates lost their leases over 300 times. A run at 474ce76 was already bad, though on a busy machine.

Three more runs of each, at 7325595, had 13,323, 99,312 and 174,195 `stale` answers against 132, 1,505 and 6,016. Those ran side by side, on four cores each.

**The likely cause is the CPU that the fixes take.** Both builds fill the four cores in that run, so a little more work makes every queue grow. We profiled both side by side with 30 gates and room to spare.
The keepers took 13% more, and the gates 6%. No one function accounts for it. The largest parts are the copying and syncing of usage, the judging of the leader, and the earlier reports of G2's fix.
We also logged why each lease ended in one starved run. A third ended for want of any proof, since keepers' reports to each other were seconds late. In over half, the gate had a proof and its feed was behind.
At the keeper that we watched, a proof seldom named a version that was not yet confirmed, so G2's wait does not seem to be the cause. We keep those fixes, and this is their cost.

**Starvation also feeds itself, in both builds.** A gate that trusts no keeper dials them all, and a handshake that takes 3 s is begun again at once. One start of 40 gates on a crowded machine took 116 s that way.
We did not add a pause, because a cut looks the same to a gate, and it must be back a second after the cut heals.

**What is open.** For an update that changes a limit, the feed still waits for a busy holder, until half a second of its lease is left. `TestABusyHolderHoldsUpNoRevocation` shows that, and is expected to fail.
Without the wait, limited calls would get `quota_unavailable` at every edit of a limit.
