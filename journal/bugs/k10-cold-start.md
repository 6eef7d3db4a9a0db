# K10: gates that were short of processor time made their keepers shorter of it

**Partly fixed.** The heartbeat no longer waits for quota, the feed does so only for an edit of a plan, and gates no longer answer a slow keeper by dialling every keeper.
With 40 gates on four full cores, six of the first ten runs had fewer `stale` answers than any of bea300c. The other four tipped over, and were worse than any.
We could not run a hundred gates, so we have not repeated [the cold start that first showed this](../measurements/ten-million-again.md#the-cold-start-got-worse).

**Found by** [our own run on 100 gates](../measurements/ten-million-again.md). It was already known when the outside readers of bea300c listed it.

## Late keepers were dialled by everybody

**How it showed.** We ran `hundred-gates.yaml --gates 8 --duration 40s --seed 835145277922`, which is 40 gates and ten keepers, on four cores. From 1 to 22% of calls were `stale`, where bea300c had about 1% or less.
We first blamed the tenth more CPU that our fixes take. Then we had every node log, each second, how old its proofs were, which keepers it had dialled, and how many of them it had shunned.

**The cause.** A gate dialled keepers until it had three that had been healthy for a second. A keeper that was being dialled, or was a little late, did not count. So one proof that was 250 ms late made a gate dial all ten, with four lanes each.
That was 1,300 handshakes at once, and then five times the asks, pings and heartbeats, most of them between regions. Keepers spent a quarter of their time on handshakes. Proofs came later still, so no gate ever hung up again.
In both builds most gates had all ten keepers dialled for as long as the load lasted. Two such clusters on the same four cores had no lease for twelve minutes, until we stopped them.

At bea300c, proofs settled at 0.9 to 1.3 s old in that state, just inside a lease. Ours reached 1.7 s. Beside the CPU, [the fix of O1](o1-o3-o4-keeper-does-not-serve.md) had added to the loop in two ways.
A keeper that could not save sessions did not count either, and in a slow log none can. And a keeper that was only behind another for a moment was shunned for twice as long each time, so up to 29 of the 40 gates followed a distant one, against 7.

**The fix** is in `gate/keepers.go`.

- A gate stops at four keepers, counting those whose lanes are up or that it has dialled in the last 3 s. It takes distant spares from different regions, so any two regions may still be lost.
- It dials more if their lanes fail, if every one is shunned or has given no proof for a second, or if none has served it for 10 s.
- It keeps a spare for 3 s after it last wanted it, so that the next hiccup costs no handshakes.
- A keeper whose feed has brought all that its own proofs name is left for 3 s, as before O1, and never for longer.

| Build | `stale` answers of 800,000, in each run. The runs took turns, on a busy machine. |
|---|---|
| bea300c | 6,061; 9,763; 3,671; 23,741 |
| Before this fix | 103,127; 70,356; 53,638 |
| Earlier forms of it, in which a keeper stopped counting after a second without a proof | 0; 49,357; 1,161; 889; 40,004; 155 |
| As it stands | 0; 0; 71,427; 56,531 |

With one of the earlier forms, we also ran 25 gates on three cores beside the same of bea300c, three times.
No call was `stale` in either, but gates of bea300c lost their leases 45, 47 and 98 times, counting the import of keys before the calls, and ours never did.

**Tests.** `TestAGateWhoseKeepersAreAllLateDialsOnlyTwoMore`, the four that follow it, and `TestAKeeperThatIsBehindTheOthersNowAndThenIsNotShunnedForLonger`. The reproductions of O1, O3 and O4 still pass.

**The cost.** A gate that can reach none of its first four keepers dials the others up to 3 s later than it did. One whose nearest other region has lost its voter may follow the next region's, and not the nearer standby.

**What did not help.** We gave a handshake up to four times as long after one had timed out. On two cores the 50 nodes then took 39 s to start, against 20 s without it and 52 s before any of this, in one run each.
It would also delay the end of a cut behind a proxy that swallows bytes, so we left it out. With the bound of four alone, while shunned keepers did not count towards it, one run had 150,882 `stale` answers.

**What is open.** The cores are full in that run whatever gates dial, and a run tips over once keepers take over a second for a proof. Changes then pause too, for 6 to 21 s against 2 to 9 s at bea300c. We measured two reasons why it is then worse than it was.

- Keepers take 13% more CPU than at bea300c, and gates 6%, in no one function. We tried to win that back, as follows.
  We compared profiles with bea300c's. Keepers now spend far less on handshakes, and in one pair of runs of 20 gates they took 14% less in all. What our fixes added is spread over the log's core (5%), the files of usage (4%) and much else.
  The only waste that we found was a search of all members for each voter, whenever a majority was counted. Ending that took 2.5 points off a keeper's profile, which is too little to show in its total.
  Four runs of 40 gates then had 17,073, 0, 0 and 2,177 `stale` answers, and two of bea300c between them had 1,896 and 10,312. The first paused changes for 15 s, and we did not find why.
- Since G2's fix a keeper sends a version only once it has heard that it is confirmed. So a quicker spare's proof is of no use until the gate's own keeper has caught up, which cost up to 450 ms of the lease.
  `TestAGateCanUseASparesProofOfAVersionThatItsOwnKeeperHasApplied` shows that, and is expected to fail. A gate could pass on the spare's word, for its own feed alone. To see the most that this could gain, we had keepers send without waiting.
  The 450 ms were gone, and two runs still had 15,721 and 41,951 `stale` answers. So we did not build it.

Keepers have since become [about 40% cheaper](../decisions/log-beat.md) under sessions, and [append less often when starved](../decisions/session-window.md#starved-keepers). We have not shown that this ends it:
in our one try, on a machine that was overloaded, neither that build nor c367350c had started its 50 nodes within 150 s.

We keep the fixes that cost this, since the bugs that they end were wrong answers and lost data.

## The feed and the heartbeat waited for quota

**The heartbeat.** Quota's loop sends it, and queues for the holder's lock. A keeper drops a gate from the roster after 600 ms of silence, which makes work for every other gate.
While that loop is held up, each lane now sends an empty message in its place (`keepHeard`). It does so for 10 s at most, and only under a lease, so a gate that has hung is still dropped. The test is `TestAHolderThatHangsHoldsUpNoHeartbeat`.

**The feed** waited for every edit of a limit until half a second of its lease was left, so that the policy never named a limit that the table lacked. If it gave up, every limited call was refused.
Now it goes on. It marks the accounts and the plans' slots that an edit touches, before checks can see that version (`gate/limitedits.go`). Only the calls to those limits wait, for 100 ms or for as long as they asked to wait for a version, and then get `quota_unavailable`.
A snapshot or a new epoch marks every account. So no call is charged by terms that are older than its version, and the horizon still moves only behind the queue, as before.

`TestABusyHolderHoldsUpNoRevocation` was expected to fail, and now asks for no wait at all. The other tests in `limitedits_test.go` show who does wait. They replace three tests of how long the feed waited.

**The cost** is eight bytes for each account, and that wait.
The queue still holds 32,768 steps at most. That is minutes of a holder that has hung, and `/livez` has failed long before.

**A second reader found that this refused calls after every edit of a large plan.** We put 120,000 tenants on one plan of three limits, sent 60,000 calls a second, and edited the plan six times, with ten nodes on six busy cores.
Each edit took a gate's holder over half a second, and a call waits only 100 ms. So 219,290 calls of 2.4M got `quota_unavailable`, which is 9%. At bea300c, 2.3% were refused.
For an edit of a plan the feed therefore waits again, while it has over 500 ms of lease, and calls are decided at the version before. It makes the marks afterwards. If it gives up, it waits for no other plan until the holder has caught up.
The same run then refused no call for that reason. `TestAnEditOfALargePlanRefusesNoCall` failed before, and `TestEditsOfPlansCostNoLeaseWhileTheHolderHangs` bounds the wait.
**The cost** is that a revocation just behind such an edit reaches a gate that much later, as at bea300c. The latest call that was allowed in that run came 372 ms after its revocation.

That reader also found that a call could wait 100 ms for an edit and then 100 ms more for units, though we promise 100 ms in all. The two now share that time: `TestAWaitForAnEditCountsAsAWaitForUnits`.
It followed each way in which the store changes an account's terms (limits, plans, moves, staging, deletions, epochs and snapshots), and found none that a call can meet unmarked.
It read the choice of keepers for lopsided cuts and dead keepers, and found only the delays that are given above.

**A third reader** tried to stretch the 2 s with the wait for plans, and could not: it renews no lease. With 28 slow edits before a revocation, that was in force within 1.9 s (`TestEditsOfPlansKeepNoRevokedKeyAliveForTwoSeconds`).
`TestACallIsNotChargedByAPlansOlderTerms` now uses up the spare lease first, so `TestACallIsNotChargedByAPlansOlderTermsAfterTheFeedHasWaited` covers a gate that has some. Both fail without the marks.
