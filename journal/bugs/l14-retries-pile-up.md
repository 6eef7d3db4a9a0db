# L14: retries piled up before a starved log, and kept it down after they had stopped

**Mostly fixed.** In format 9 [retries cannot pile up in the log](#the-fix-that-stands). Two more causes, [stale handshakes and the cost of each retry](#links-that-stayed-down-and-retries-that-starved-the-log), are mended in every format. Keepers with almost no spare processor time can still answer nothing, which is a known issue. The first fix replaced the wait for room that the early sections describe. It was found through a fault of the lab's own, which is fixed too.

**Found by** failures of `TestAShortMixOfFaults/harsh`.

## The lab stalled its own network

`TestAShortMixOfFaults/harsh` failed in three of five runs of the whole suite, since keepers "still took no change" three minutes after the last repair.
The lab sent 100 saved changes again to each of ten keepers, all at once, and retried each after 3 s. Its process also carries the links between regions.

On three cores, under the race detector, two runs of two failed so. Threads waited twelve times as long as they ran. Up to 700 of the lab's goroutines stood at Go's own locks with their 3 s running,
and about 60% of the attempts were never counted at a keeper. Links timed out, and leaders came and went. The keepers that we watched had applied all but the last moment of what was committed, and no disk had been wiped.

**A fix that was taken back.** The lab sends all 1,000 at once again ([why](../audits/changed-tests-log-and-usage.md#the-log)). For a time, each keeper got rounds of 4 to 16 repeats, which grew while all were answered. An attempt still has 3 s and a keeper three minutes, and every change is still sent to every keeper until it is answered there.
On three cores all 1,000 were answered in about 30 s. A scenario's test that fails now shows how each node's log ends.

**Tests.** `TestRepeatsComeAllAtOnce` holds the lab to the flood. `TestRepeatsFindAKeeperThatIsStuck` and `TestRepeatsFindAChangeThatOneKeeperAppliesAgain` show that the check still finds what it is for.

**A second reader** ran real clusters of five keepers, and each keeper was sent all 100 repeats. With one keeper made to apply them again, the promise "saved" was broken. With one made to hang, the run failed and named it.
So the check is as strict about lost changes and stuck keepers. But it was a lighter load: no scenario ended with the flood that found the bug below.

## The keepers did not recover either

We then sent the same 1,000 from a process on other cores, for two minutes. None was answered. Nor was any of the paced repeats, in the three minutes after that had stopped.

**Cause.** A proposal whose caller has gone keeps its place in its keeper's outbox, since the log takes proposals only in order. Each retry added one, until nine keepers held 1,900 to 3,400 each.
All are sent again in every new term, each in a message of its own. A new leader was so busy with them that it lost touch with the voters, and was replaced before it had committed them. The term went from 8 to 39.

**Fix** (`Replica.Clogged`, `Log.AwaitRoom`). An edit waits before the log while its keeper holds 64 abandoned proposals that are 4 s old. If its time runs out there, it is told that too many changes are waiting.
A log that keeps up holds none so old, and no message or entry has changed. In one run of the same flood, made before the second reading's changes, no outbox passed 1,400. The keepers answered again within a minute of its end, and all 1,000 repeats soon after.
With revocations made to wait too, the outboxes were near 200, and answers came after about 15 s. We did not keep that, for the reason below.

**Tests.** `TestRetriesDoNotPileUpBeforeALogThatIsStuck` fails without the fix. `TestAnOutboxIsCloggedOnlyWhileManyAbandonedProposalsAreStuck` shows that callers cannot bring the wait about just by hanging up.

**Cost.** An edit that arrives at such a keeper as an outage ends takes one more round trip through the log. That includes an expiry, a rule that forbids and a change of members.
A suspension, or a request that mixes revocations with other changes, is not held back. But if it is too costly for its line's allowance, it can find such edits ahead of it.

## A second reading

A second reader found three things, and mended each with a test that fails without the mend.

- Suspensions and mixed revocations were held back. They no longer are (`TestRetriesDoNotPileUpBeforeALogThatIsStuck`).
- Before `upgrade finish`, a waiting edit could hold the place that a tenant's large revocation needed. Tenants' edits do not wait until then (`TestNoWriteWaitsForRoomInALineOfRevocations`).
- The age was 2 s. If a keeper's proposals took 2.3 s or 3 s, hanging up on 240 a second, which is within a tenant's rate, kept it clogged throughout. That would shut out edits that had time to be saved.
  The age is now the 4 s that an edit has (`TestCallersWhoHangUpDoNotClogALogThatIsOnlySlow`). On a log that is slower still, a tenant can do so until its token is revoked.

In virtual time, a keeper with a full outbox was clear 0.65 s after its links healed. A waiting edit ends with its request or its keeper, and is answered `unavailable`, so it is sent again under its id. The flood from another process was not run again.

## What that left open

Revocations, suspensions and sessions do not wait, since they must not take that round trip. Nor do tenants' edits before `upgrade finish`. So theirs can still fill an outbox, which holds 4,096.
To end that, one message must stand for many abandoned proposals, which changes the protocol.

Starved keepers also answer nothing while such a flood lasts, as in [K10](k10-cold-start.md). And this scenario needs about four cores under the race detector.
With three from its start, two runs of four found no leader to pause, and ended before the repeats. We have seen none of this without the detector, and did not look.

## The fix that stands

**Cause.** The log never recovered because its work did not depend on whether anybody still waited. Once it took longer than a caller's 3 s, every retry added an entry and none was answered, even if its id had long been saved.
[Stalls that were taken for silence](../decisions/stalls.md) began such spells, but mending that in links did not end them.

**Fix.**

- An abandoned proposal is not sent again. The next one stands for it (`Proposal.passes`), so any number cost one entry. This needs format 9.
- Once 64 that were sent 4 s ago are abandoned and not yet applied, only 64 may be on their way. The window doubles with each round trip, and closes again while the state is 1 s behind. What waits outside it can still be passed. This needs format 9 too.
- A keeper sends no second copy of what the leader has appended.
- A keeper answers the repeat of a small edit from its receipt, once that version is confirmed and it has a new proof. Without the proof, the recorder saw keepers that had just been cut off acknowledge repeats. The table was measured before that was added. So the lab now also asks each keeper for a new, empty change.

**Figures.** Ten keepers ran on the harsh network. Callers sent revocations, and tried again under the same id after 3 s. Each is a single run on a busy machine, and the four parts were not measured apart.

| Run | c367350c | With the links mended, and the wait for room | Now |
|---|---|---|---|
| Race detector, 1,000 callers, one core for 30 s and then three | 7 answered in the next 60 s | 3 | All, in 32 s |
| The same on three cores throughout | Not run | Not run | All, in 24 s |
| Ordinary build, 3,000 callers, one core throughout, counted from 20 s on | 666 in 30 s | Not run | All, in 14 s |

So most of those 32 s is what so slow a cluster takes over 1,000 changes anyway. Two earlier forms of the fix took 16 s and 43 s. Leaders are still deposed once or twice on the way.

**With the proof added, one run did not recover.** The last row took 12 s, but in the first only 4 were answered in 60 s. That cluster also took twice as long to start, before any caller came, and its gates used twice the processor time.
So its three cores may have been too few for the idle cluster. The next section looks into it.

**A wrong guess.** We first counted only proposals that were not yet committed. But where the state is the slow part, they are committed at once and pile up behind it. The plot `retries` of the simulation has that case.
There a revocation is saved within 8 s of the flood's end in 40 seeds of 40, and without the first two parts in none within 10 s.

**What is left.** What callers send in the first 4 s of a spell is not held back, though the queue before the log bounds it. Until `upgrade finish`, only the last two parts apply.

**Tests.** That plot, `outbox_test.go` in `replica`, and `clog_test.go` in `keeper`. Every plot now fails if the log passes over a proposal that was not abandoned.

## Links that stayed down, and retries that starved the log

**The proof was not the cause.** We ran the first row of that table again, with and without the proof, two clusters at a time on three cores each. The machine was busy throughout.
Each cell gives how many of the 1,000 callers were answered once the three cores were back. Then it gives how long after the flood's end every keeper had saved a new change.

| Load average | Without the proof | With it | With the fixes below |
|---|---|---|---|
| 245 to 270 | 0 in 40 s, when our own program crashed | 0 in 55 s, likewise | |
| 280 to 325 | | 0 in 30 s; not in 40 s. Two runs | |
| 100 to 140 | All in 43 s; 3 s | 505 in 60 s; 23 s | |
| 110 to 125 | 116 in 60 s; 35 s | | All in 41 s; 2 s |
| 105 to 120 | | | All in 40 s; 2 s. All in 34 s; 1 s |

So both builds can stay stuck. These runs are too few to show whether the proof adds a little. The fixes were not run at a load of 250.

**The first cause was stale hellos.** Over half a minute after the flood had ended, 400 to 1,400 connections waited in the kernel's queue at each keeper's port. A dialler gives up after 1.5 s and dials again, on 45 lanes.
A starved keeper accepted more slowly than that, so each hello that it reached was long abandoned, and still cost a key exchange and a signature. The lab's proxies held two descriptors for each, and ran out.
A server now asks the kernel whether the dialler has hung up, and if so closes the connection unread (`acceptAwaited`). That works only on Linux.

**The second was the retries' own cost.** Before it queues, a revocation opens five views of the store, which was half of the keepers' time in Go code. It also took the log's lock twice, and one dump had 157 requests waiting there beside the peers' messages.
Requests now read the status of the last tick. And a keeper that is not current works on only eight edits, while the rest wait for a proof (`giveWayToLog`). Named tokens always waited for that proof, so this changes only root and ID tokens.
**The cost** is that a ninth such edit at such a keeper, even a revocation, does not reach the log until the keeper has a proof.

| What was tried, at a load of 100 to 125 | Result |
|---|---|
| Closing abandoned hellos, and the status without the lock | The lab's descriptors fell from 4,000 to 1,400 within 15 s. But nobody was answered in 60 s, and no change was saved everywhere in the 40 s after. |
| Those, and up to 8 s for a handshake after a timeout | The same, so we left it out, as [before](k10-cold-start.md). |
| The first two, and the wait for a proof | The last column above. We did not run that wait alone. |

**A wrong guess.** We first took whether the keeper is catching up from the last tick too. One that had just started then held edits that it should have refused, which `TestAKeeperThatIsCatchingUpRefusesAtOnce` caught.

**Tests.** `TestHellosWhoseDiallersHaveGoneCostNoHandshake` and `TestAKeeperThatIsNotCurrentWorksOnFewEditsAndLosesNone` each fail without their fix.

### The scenario on overloaded cores

We ran the command of `TestAShortMixOfFaults/harsh` with the race detector, several at once on eight cores, with these fixes and with all 1,000 repeats at once. Two at once is the proportion of the eight on 32 cores that first failed.
A run passes only if every keeper answers repeats after the last repair, and then saves a new change. We did not run it without the fixes.

| At once | Load average at the end | Result |
|---|---|---|
| Two, in three rounds | 89, 121, 105 | All six passed, in 109 to 118 s. In the first round the lab asked no proof of the leader that it was to pause. |
| Two, beside a build and other tests | 160 to 170 | Both ended at the fault of 45 s, with "no keeper leads". |
| Three, beside a build and other tests | 110 to 125 | **All three failed.** Leaders lost their majorities, links stayed down for minutes after the last repair, and the lab ran out of descriptors. |

In the second row the logs show a leader. The lab takes only one that also has a proof under 2 s old, and its message now says so.

**What is left.** The third row had under 2.7 cores for a cluster that takes 3.7 with its lab. We did not see what held the descriptors, or whether those keepers would have recovered with more cores.

We saw it again with one such cluster on three shared cores. For four minutes after the last repair, about 560 lanes timed out on every handshake, which is some 350 hellos a second, and the lab ran out of descriptors.
So we let a lane wait longer for a handshake, the longer it had been down (9e317a51, reverted). With ordinary keepers held to 5% of a core, links came back within 25 s of a cut with or without it.
Under the race detector, both builds lost their links again when the repeats began. The machine was too busy to tell more, and the wait would delay a healed region behind a proxy, so we took it back.
We did not bound the handshakes that are under way, since a few silent peers would then hold every place.

### One lane scouts

The test failed in that way once more, on a busy machine: handshakes on every kind of lane timed out for minutes. A bound for each peer has no such flaw. So once eight of a lane's handshakes have timed out,
only one lane to that peer tries at a time, and the others follow when it opens (`link/scout.go`). In virtual time, six lanes then send at most 40 hellos a minute, where they sent 223.

| The harsh mix under the race detector, on four cores that other work also used | Runs | Found no proven leader at 45 s | Passed |
|---|---|---|---|
| Before | 4 | 2 | 2, in 163 and 221 s |
| With a scout | 5 | 3 | 2, in 144 and 146 s |

No run stayed stuck, with or without it, **so this does not show that the stuck cluster is mended.** The failure at 45 s is as common as before.

## A keeper that was cut off never caught up

**Fixed, in format 9.** In four seeds of the plot `retries` (70003233, 70010403, 70014468 and 70018803), a revocation just after the flood took 11 or 12 s, against a bar of 10.

**Cause.** The window kept every state fully busy. A keeper that had been cut off was no quicker than the others, so it stayed behind them by the sum of its cuts, which was 5 to 6 s in each seed. It cannot answer until it has applied.

**Fix** (`replica/outbox.go`). A clogged outbox rests for 750 ms after each full window. A revocation does not rest, and goes ahead of proposals that were never sent, unless they have waited for 4 s.

| 30 other seeds: revocations that took over | 3 s | 5 s | Of about |
|---|---|---|---|
| Before | 99 | 19 | 395 |
| The window closes as soon as most voters are 1 s behind | 159 | 51 | 372 |
| Revocations go ahead | 133 | 20 | 363 |
| Both | 155 | 29 | 351 |
| Both, and the rest. It deposed 25 leaders. | 14 | 2 | 345 |
| **Revocations go ahead, and the rest** | 20 | 0 | 370 |

So our first two guesses were wrong by themselves. **The cost** is that a log which is clogged with ordinary changes is idle for about a third of the time. A flood of revocations gets no rest.

**Tests.** Those seeds now play differently, and [pass even without the fix](../audits/log-batching-attack.md#the-tests-that-were-changed). `TestFewRevocationsAreSlowAfterAFloodOfRetries` does not. `TestACloggedOutboxRestsButNotForUrgentProposals` and `TestUrgentProposalsOvertakeOnlyThoseThatWereNeverSent` hold the rules.
