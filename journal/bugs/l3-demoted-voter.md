# L3: a saved revocation was lost along with a demoted keeper's disk

Fixed for one move of a vote, and for several if a demoted keeper's disk is empty. It is open if each of those is rolled back, or missed its own move. A voter that gives up its vote no longer counts among those that must know of the move.

**Found by** the outside readers of bea300c.

**How it showed.** A vote moved while two regions were away. Then two voters and the demoted keeper lost their disks. The five old voters recovered under the old list, without a revocation.

**Cause.** The joint configuration ended once a majority of the old voters knew of it, and the demoted keeper could be one of the three.

**Fix.** It ends only when a majority of the old voters, all of which stay, has it committed on disk (`considerReconfiguring`). So votes move one region at a time.
A move that could not end does not begin, or it would hold up the replacement of the dead voters that it waits for. In a cluster of one or two regions, all that stay must know.

**Several moves.** Two votes move while a third voter is away. Then the other two old voters are rolled back, both demoted keepers are emptied and started, and both new voters are down.
The five old voters recovered without what followed. If a new voter is up and in their configs, they now catch up from it instead (see [L6](l6-old-disk.md)).
To hold the second move until every voter that stays knows of the first would close the case of two moves. But take a region that is away while one dead voter is replaced, and then another dies.
No more than two regions are ever down, and that rule would bar the second repair. And it would not be enough: after three moves, all five old voters may have old disks
within the promise, and nothing that they hold tells that from the true past. A demoted keeper that has been removed and stays stopped cannot take part in this.

**What a second reader found.** The old voters also recovered past a new one that was up, if its first answer came a moment after theirs. A recovery now waits up to 2 s for the standbys on its disk and the keepers in its config.

**Asking when it cannot be known.** We first argued that no rule could help, and that was too strong: empty disks can be seen. If either of two voters is empty, and another keeper of each one's region is silent, those may have taken their votes.
The others now withhold their state and do not recover, until one of those keepers is heard or an operator vouches (`possibleSuccessors` in `replica/empty.go`).

**Why the rest stays open.** `TestOldVotersThatAllHaveOldDisksDoNotRecoverPastNewOnesThatAreDown` is expected to fail. It needs demoted keepers whose disks are all from before the moves, lost disks in at least three regions, and that no new voter is heard. A recovery hears one old voter in every region, and three regions knew of the first move,
so the loss of a minority of regions' disks is always caught. With all new voters down and two others rolled back, at least four of the five present voters are at fault at once.
If a new voter is up and no old voter's config lists it, it is not heard, so keep the configs current, as the runbook says.
No rule for recovery can close this. Move three votes, roll all five old voters back, and stop the new ones: they then hold, and hear, exactly what they would after a power cut with three standbys dead,
from which they must recover by themselves. A stricter rule for the second move would only put the case off to the third.
Nor can the configs decide it. A silent keeper that they list and the disk does not may as well have been removed as added, and to wait for it would leave a cluster with stale configs down after every power cut.

**Tests.** `members_test.go` in `replica`.

**Cost.** A healthy region's vote does not move while two other regions are down. `member promote` then ends with `unknown`, and the vote moves when one returns or is replaced.
If two regions fail in the second that a move takes, no other vote moves until one of them is back. After a restart of most voters, a standby that is down delays the recovery until 2 s after their start. If two regions' standbys are down and the voter of either is empty, that recovery needs a vouch. No format or protocol changes. A leader of the older release still uses the old rule.

**A second reader** looked, by reading, for other cases in which the wait for standbys holds up a recovery that needed no vouch before, and found none. Its test fails without it.

**A third reader** checked the argument. It had said that the stricter rule would bar replacing two dead regions, which is so only in the case now given above. The rest holds, since the old voters' disks and configs may all be from before the first move.
A gate that outlives such a recovery now [makes the keepers log the loss](g1-lost-past.md#lost-versions-and-what-they-drew). Its word cannot be let stop a recovery, or a stolen gate key could keep the cluster down after any power cut.

**A fourth reader** found that the argument holds, and that we had understated the case. We had said that it needs a demoted keeper's rollback, and lost disks in four regions. But a keeper that was down when its vote moved has an old disk with no rollback, and that is the usual reason for a move.
Three disks are then enough: two voters' rolled back, and the second demoted keeper's emptied. `TestOldVotersDoNotRecoverPastNewOnesThoughADemotedKeeperMissedItsMove` failed until the wait was widened from two empty voters to one.
A power cut with that disk lost and both standbys dead looks the same, so it now needs a vouch, and `TestAVouchEndsTheWaitForStandbysThatNeverVoted` expects that. With that disk rolled back instead, the old voters see nothing at all, and the loss remains.

**A fifth tried the strictest rule,** in which a recovery waits whenever two regions each have a silent standby, whatever the voters' disks look like. Neither expected failure then showed, but `TestAVouchEndsTheWaitForStandbysThatNeverVoted` failed:
with two standbys dead, a power cut needed an operator. So what is left is a choice between this loss, which needs three lost disks, and the promise that five voters recover by themselves. We keep the promise.
The rule would also miss new voters that no old disk or config names.

**We then built that rule whole, and undid it** (a1029db7). One vouch, on any voter, ended the wait for all. It passed the expected failure and the simulation, but on real processes it [broke promise D2](tu2-wait-for-standbys.md).
`TestLabUpAndFault` also failed, probably because the configs of its second start list standbys that were never added.

**No rule can keep both.** In `TestOldVotersThatAllHaveOldDisksDoNotRecoverPastNewOnesThatAreDown`, the five old voters run on disks from before the moves, and two standbys are silent. Stop a cluster at the moment of those copies, and start only its voters: they hold and hear the same, and D2 says that they must recover.
To announce a move beforehand does not help, since the copies may be older than the announcement.
