# L11: a change took over 10 s to be saved after two bad leaders

**Fixed.** A fetched answer no longer ends a campaign, and the second bad leader and both elections take less time.

**Found by** the simulation, with seed 8110845 of `lame-minority`.

**How it showed.** In one of 20,000 simulated runs (`lame-minority`, seed 8110845, at ebda0c7), two faulty voters led one after the other. The next election took 2.4 s and three terms.
With two bad leaders in every run, on the longest links, 42 runs of 3,000 took over 10 s, and the worst 11 s.

**The cause.** A deposed leader often has the highest commit index, so the others fetch from it. Fetched entries go into Raft as a leader's append, which turns a candidate into a follower.
Each such answer cost a second. And with no such accident the two trials, the two elections and the commit already took about 8.7 s.

**The fix.**

- A candidate puts off fetched entries that its log may hold already, for 0.8 s at most, unless a peer hears a leader (`replica/fetch.go`).
- After a deposition the first turn comes in 0.3 s, and not 0.6 s.
- The second leader's patience is 1.5 s and two round trips, and not 2 s. The first and the third keep theirs.

Such runs now mostly take 7 to 8 s. The worst of 1,500 took 9.0 s, with a second leader that still served one healthy voter.

**A second cause** showed in one of 4,000 fresh seeds (9102763). The leader was cut off, and a voter with slow links won slowly, lost its majority, and won again. Such a voter was passed over only after a deposition,
and there had been none. It is now passed over in every election, if a majority is more than twice as near.

**Tests.** `TestEntriesThatArriveLateDoNotEndACampaign`, `TestAVoterWithSlowLinksIsPassedOverWhenTheLeaderIsLost` and `TestTwoBadLeadersInARowLeaveTimeToSpare`, which allows 9 s.

**The cost.** A sound leader that follows a deposed one, and is slow in its first seconds, is deposed half a second sooner. A candidate's proofs can be 0.8 s late. No format changes.

W17, which the same run of seeds found, has [its own page](w17-witness-without-marks.md).

**A second reader** cut the leader off in 300 simulated networks whose round trips were each 40 to 150 ms or 400 to 680 ms, with and without the passing over of slow voters. Every election ended.
A change was saved in 2.1 s at the median with it, and 2.5 s without. The worst took 5.2 s both ways.
