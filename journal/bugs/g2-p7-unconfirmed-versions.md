# G2 and P7: a gate showed a version that later proofs did not cover

**Fixed.** A keeper shows gates a version only once it is confirmed, which is when it may be acknowledged.

**Found by** the outside readers of bea300c.

**How it showed.** A gate said `key_revoked` at version 183, restarted, and allowed the key at version 90. Other gates stayed behind a version that one had shown for 3 s, and for 33 s while no leader could be elected.

**The cause.** A keeper fed an entry as soon as it had applied it, but a proof covers only what a majority knows to be committed.

**The fix.** The feed stops short of the first version that is not confirmed (`Tail.SinceConfirmed`), and a snapshot waits for its version. So every proof that is asked for after any gate has shown a version covers it.
That holds across a crash, with no disk. Entries that change only the ledger still go at once, unless a version is ahead of them.

A proof used to name the keeper's latest version, for which the gate would now wait a round trip, out of its lease. It names the lowest that the voters' answers allow (`Rounds.Needed`).
The floor that `Enforce` goes by is therefore the confirmed version, and not the latest.

**Tests.** `TestAGateIsShownNoVersionUntilItIsConfirmed` and `TestAProofNeedsOnlyWhatSomeMajorityHadCommitted`. `leader.yaml` and `any-two.yaml` are unchanged.

**The cost.** A change reaches gates up to a round trip between regions later, at about the time when it is acknowledged. So a token or a session that is carried at once to another region is more often told to retry.
No format changes. The promise holds once every keeper is upgraded.

**A second reader** found no way to a lower version, or past the floor of `Enforce`, and measured that cost. Each edit or new session was presented to the four other regions at the instant of its answer, 200 times for each build.

| | Waited over 6 ms, so the default wait would not do | Longest wait |
|---|---|---|
| bea300c | 4% | 13 ms |
| This fix | 71% | 88 ms |
| With early reports to every keeper | 35% | 53 ms |

Only the proposer was told of a commit at once, so every other keeper confirmed it by the reports at the tick. Now each is told at once by the peers that it needs (`TestEveryPeerIsToldOfAChangeBeforeTheTick`).
A keeper then confirms a change about as soon as a client could bring its version there. That costs up to two more reports to each keeper for each append. In the region of the answer no call waited, in any build.
The rest could be won back if a token released its version. But anybody can forge a token, and that would bring this bug back.
