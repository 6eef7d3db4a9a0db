# A keeper that may have forgotten

**Decision, which stands.** After every start, a keeper takes no part in Raft until the others have committed an entry for it, and it has fetched that entry. So an empty disk, an old disk and an ordinary restart all take one path.
After a clean stop it may [resume on its sponsors' word](#after-a-clean-stop). If most disks are empty, the cluster waits for an operator. What this page calls a *run* is now called an incarnation.

**Problem.** Raft assumes that a disk never goes back. In a prototype, a wiped voter voted and a
committed revocation was lost. A keeper cannot tell that its disk is old, so the rule has to apply
after every start.

## Options

1. **Ask three others for their term and log, then carry on** (the recovery of Viewstamped
   Replication). Unsafe: the one keeper not asked may be a candidate that already holds our old
   vote, in a term that none of the three has seen. We did not build it. Such faults are rare: a
   still weaker rule, hearing from any two, failed only 2 of 4,000 random simulated runs.
2. **Rejoin under a new Raft id:** learner, snapshot, voter. This was our first plan. It is safe once
   the loss is known, but it needs option 1 to find out, and two changes of configuration for every
   lost disk, which are the most delicate thing that Raft does.
3. **Begin each run with an entry in the log,** committed by the others alone. The keeper ignores
   Raft until it has fetched that entry. All that it may have promised before is then either earlier
   in the log, or promised to a candidate that can no longer win.

We took the third. An empty disk, an old one and an ordinary restart are one path, which therefore
runs at every start. Nothing detects a loss, and no configuration changes. The entry's index names
the run, which is what escrow's shares belong to. It costs a few round trips at each start.

It also settles a leader's stale idea of what a wiped follower holds, which makes plain Raft panic:
the follower speaks again only when it holds more than the leader ever thought.

## When nobody can commit

After a total power cut all five are waiting. A keeper that has heard from every voter since the
last restart it knows of moves past the highest term among them, and supports only a log as good as
the best of theirs. With at most two disks lost, that log has every committed entry. If a voter is
gone for good, `tollgate vouch` stands in for hearing from it, and only from those that are
silent at that moment.

No rule can do with fewer. Say that four are heard, two of which have restarted. A change may have been saved by just those two and the silent one, and their two disks may be old, which is within the promise.
The four then hold and hear what they would if there had been no such change. With three heard, one old disk is enough. So a recovery without every voter could lose a saved change.
`TestFourVotersOfFiveGoOnThoughThreeWereDownAtOnce` shows the wait, and is expected to fail.

## After a clean stop

With two of five dead, a clean restart of a third stopped every region until one of the dead returned. A mark on the disk cannot show that the disk is the latest, since a copy has the mark too.

| Who speaks for the mark | Result |
|---|---|
| Any two other voters | Unsafe. The keeper resumes with two, is rolled back, and resumes with the other two. |
| One named voter | Unsafe. The other three can commit a later start without it. |
| Two named voters, by what they have heard | Unsafe. One may hold the entry of a start that it never heard, and not know that it is committed. |
| The same, by their logs too, and only for the first process that they hear | Chosen. They must be the same processes, so they store nothing, and the stop sends no message. |

`lab/model/resume.pml` holds over 34M states with three terms, and `sponsors.pml` over 31M with four runs. The tests check smaller ones. Each of five rules, left out, gives a counterexample.
The plot `resumes` passed 400 seeds with 2,287 resumptions. **But in 150 seeds it caught none of three rules left out,** so each has a direct test in `resume_test.go`.
With two regions dead, nine restarts on real processes had every gate ready again 1.2 to 2.7 s after the start.

We first forgot the horizon. A keeper that cannot hear every voter has no floor after a boot, so no edit of a limit could be sealed. The mark now carries it.

**What it does not cover:** a crash, a sponsor that has restarted, or a second start before the first has begun its incarnation. It also assumes that voters which a `vouch` did without were really down,
and that no two processes run under one name.

## When most disks are empty

That is outside the promise, and the cluster used to go on from the best disk left without a word. The hard part is that an empty
keeper copied the state within a second, and then nothing showed that it had been empty.

- *A mark on its disk* until it is current would survive a restart, but needs a place in the format, and an operator's word at each marked keeper.
- *The empty keeper counts the others.* It knows the voters only from its config, which a promotion makes wrong.
- *Those with state count,* and say in their reports whether it may be copied. We took this: the empty stay empty, so nothing need be
  stored, and `vouch` keeps its meaning, which is that a disk that is there can be trusted.

A voter that has never begun a run had nothing to lose, which covers a new history, a restored one and a newcomer. (We first exempted
only a history with no entries, and seed 21308 of `members` promoted two empty newcomers.) An empty keeper waits one round trip longer. Old disks are still not noticed. We later added the mark as well, for [a disk that is refilled from a laggard](../bugs/refill-from-a-laggard.md).

## Checked

`lab/model/restart.pml` is a three-node Raft in which one keeper comes back with an empty or old
disk at any moment. It holds over 20M states. spin finds a counterexample without the rule, without
the floor on candidates' logs, and without the new term.

## Wrong guesses

- The best log was taken over all keepers. When a standby had it, nobody could be elected.
- The founder drew the cluster's identity. If it lost its disk while its first snapshot was in
  flight, it founded a second cluster. Now the first entry of the log gives the identity.

## When keepers wait for standbys

This adds to [the manual](../../docs/runbook.md).

If two regions' standbys are down, and the voter of either region has an empty disk, the other keepers wait for those standbys too, since they may have been promoted. Start one of them. If they never were promoted, you can vouch for a waiting keeper instead.
