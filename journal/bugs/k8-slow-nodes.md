# K8: bulk edits on slow nodes made gates stale

**Fixed for keepers, and for every tenant but those whose rules are edited.** A gate that is many times slower than the estimates still refuses those for a while.

**Found by** someone who was not recorded. It was already known when the outside readers of bea300c listed it.

**How it showed.** The audit's `costly` gave `stale` answers and slow revocations whenever its fifteen nodes were short of cores.

**Cause.** Costly edits take turns whose length comes from an estimate, and nothing slowed them when the nodes fell behind.

**Fix.** Whether a keeper, a link or a gate falls behind, some gate's lease runs low, and gates say what they have left in every ask. Keepers pass that on in their views of each other. While any gate has under 0.9 s,
and for 10 s after, turns are three times as long. A write whose turn was given before that lets it pass, and takes a long one.

That alone made a new bug. Turns were given up to 12 s ahead, clients hung up first, their turns were wasted, and `costly` had not ended after 150 s. So while turns are long, a write waits until the next free one is near before it asks for it.

| `costly`, one run each, on a busy machine | Before | After |
|---|---|---|
| Four cores | 6,153 `stale`, and a revocation of 4.8 s | Every promise held |
| Two cores, without the wait for a near turn | 11,140 `stale`, 11.4 s | 11,228 `stale`, 7.9 s |

**Tests.** `TestCostlyEditsSlowDownWhileAnyKeepersGateIsShortOfLease` and `TestClientsThatGiveUpOnASlowClusterTakeNoTurnsFarAhead`.

**Cost.** A field in keepers' views, which older ones ignore. Large edits and imports go at a third of their pace while any gate is short of lease. That includes a gate in a slow region, and one whose key is stolen.

**Slow keepers no longer cost a lease.** `TestTenThousandKeysAreRevokedAtOnce` failed on busy cores, with every gate `stale` for 0.6 s. Under the race detector each keeper takes 0.5 s over that edit, and more when it is starved.
Voters reported an entry as soon as it was committed on their disks, and no keeper could give a proof until it had applied the entry. So the keepers' time came out of every lease. That was so at bea300c too.

Now a voter reports an entry only once it has also applied it (`Replica.pledge`). Acknowledgements go by the same reports, so the 2 s begin later, and proofs go on meanwhile. A keeper that is slower than the majority still gives none for the difference.
The real commit index goes in a new field, for fetching and for recovery. A keeper of bea300c ignores that field, and uses the lower number for both proofs and acknowledgements, which is as safe.

`TestProofsGoOnWhileEveryKeeperAppliesACostlyEntry` fails without this. We also ran the test that had failed, unchanged, on eight cores with fourteen busy loops, and both builds side by side.
Before the fix it failed, and gates lost their leases 21 times in two runs. After it both runs passed, and no gate lost its lease.

**That costs** the time that the other voters take to apply a change, before it is acknowledged. They do so while they write the commit index, so an ordinary change does not wait.

**A second reader found a new stall in that.** With a bare majority up, every proof names an entry as soon as the quickest keeper has applied it. But gates are shown it only once it is confirmed, and that now waited for the slowest.
So one slow or stalled state held up every change and every gate's lease, where it had held up only its own keeper's. A voter now pledges at its tick whatever a proof can no longer do without (`pledgeWhatProofsNeed`),
and takes a peer for gone after a second of silence. `TestASlowStateInABareMajorityHoldsUpOnlyItsOwnKeeper` passes with no holding back at all, and failed until this was mended. `TestAPledgeIsHeldBackOnlyWhileAProofCanDoWithoutIt` has the rule in virtual time.

The reader found no way to a proof that lacks an acknowledged change, or to a wrong seal, across restarts, snapshots, moves of votes and keepers of bea300c. Each of those needs only that a pledge is on the disk and never falls.
That reader also suspected that a keeper which applies an edit long before the others gives proofs that are of no use. It did, and that is [K18](k18-keeper-ahead.md), which is fixed.

**A third reader found the same stall behind a cut in one direction.** A voter whose reports arrived counted as up, though it heard nothing and so could help with no proof. With two such voters, one slow state again held up every change.
A peer now counts only while its reports echo new rounds. `TestAPledgeIsNotHeldBackForVotersThatCannotHear` failed before. That reader also went through joint majorities and restarts, and found nothing more.
A fourth found that voters behind a delay of some seconds still counted, since they do echo new rounds. An echo now counts only if it is younger than a lease. `TestAPledgeIsNotHeldBackForVotersThatAnswerTooLate` failed before.
A fifth swept that delay, and found that voters which are 1.5 to 1.7 s late still counted, though proofs then grew 1.76 to 1.96 s old, of a lease of 1.9 s. An echo must now be younger than 1.4 s.
`TestLeasesGoOnBesideASlowStateHoweverLateTwoVotersAre` failed before. The rule only chooses when to pledge what is on the disk, so it cannot make a proof untrue.

**A slow gate no longer loses its lease over tenants' rules.** Edits are spaced out, and none is made smaller, so one of the largest outlasted a lease by itself at a very slow gate. Every tenant was then `stale`.
Now an update is late once it has taken 200 ms and under 500 ms of the lease is left. The gate then moves to its version without the tenants' changes of rules that it has not made, and makes those in the background,
between later updates (`policy/postponed.go`). Until it has made all of a tenant's, that tenant's calls get `overloaded`, unless the key is dead. So every decision is still the one that its version gives, and the 2 s hold.

We stopped one real gate for 29 ms in every 30, and put 9,720 rules with thirty wildcards for one of two tenants. Before, both had 17 `stale` answers of about 290. After, the gate kept its lease, the other tenant was refused nothing, and the edited one had 49 `overloaded`.
The tests are `TestASlowGateKeepsItsLeaseThroughALargeEditOfRules`, and those in `policy/postponed_test.go`, which compare a policy that is often late with one that never is.

**That costs** the edited tenant more than before, since its refusals begin half a second before the lease would have ended. With 12,000 plain rules it had 21, where the lease had just lasted. The gate stays ready meanwhile, so a proxy that does not retry a 503 passes those on.

**What is open.** The edited tenant is refused until the gate has its rules. If the rules are those for all tenants, or 4 MB are postponed already, the gate goes `stale` as before.
No gate can do better: 2 s after the acknowledgement it may not decide by the old rules, and it does not have the new ones. So only the keepers could prevent this, in one of two ways.
They could hold back the acknowledgement until gates are done, but then one slow or lying gate would delay every revocation behind it. Or they could refuse the edit by the speed that gates report,
but then one such gate would refuse everybody's honest edits, and a request would be valid at one moment and not at the next. We built neither. `TestAnEditThatWouldOutlastAGatesLeaseIsNotSaved` shows that such an edit is saved, and is expected to fail.

**C4 no longer shows.** [The fifth audit](../audits/audit-5.md) had 139 `stale` answers during the largest moves between plans, on four cores. We ran the same `-faults floods -for 90s` on four cores with these fixes and [K10's](k10-cold-start.md),
and none of 245,172 calls was `stale`. That is one run. Keepers' time no longer comes out of the lease, and a gate now applies such a move's accounts beside its feed. Twenty calls to long limits got `quota_unavailable`,
and 10 of 537 revocations took over 1.5 s to be acknowledged.

**A second reader** found that a gate which claims a low lease made a tenant's large revocation wait for a near turn, while later writes passed it. A revocation now asks for its turn at once, and keeps it: `TestARevocationDoesNotWaitForTheLineOfTurnsToShorten`. It still waits for the turns that were given before.

**A reader of `policy/postponed.go`** looked for a call that is judged by old rules at a new version: in the order of one tenant's changes, in catching up beside updates, and in fronts, sessions, shadow rules, `why`, the copy on disk and snapshots.
It found none. Only a shadow rule's report can still be of the rule before, until the gate has caught up.
