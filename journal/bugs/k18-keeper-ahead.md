# K18: a keeper that applied an edit long before the others gave useless proofs

**Fixed.** [The fix of K8](k8-slow-nodes.md) caused it, by making an entry wait for a majority to apply it before it is confirmed.

**Found by** a second reader of the fix to K8.

**How it showed.** A reader suspected it, and three keepers in one process showed it. While two were stuck in an entry, the third's proofs opened no new short window. In most runs they renewed no lease either, which the reader had not seen.
Its gates then depended on the proofs of other keepers.

**Causes.** Gates are not shown a version until it is confirmed, and the quick keeper's proofs named that version in three ways.

1. A proof's horizon held only with all that its keeper had applied.
2. A round was proven by the first majority to answer it, which includes the keeper itself. So the proof needed the keeper's own pledge.
3. No proof on a connection named a lower version than the one before.

**Fixes.** A proof now has a second horizon, which holds from the last entry that is confirmed or that the lease needs (`Replica.ConfirmedHorizon`). The rule is the same: a majority's answers that this index covers.
A keeper whose entry has waited 400 ms to be confirmed proves rounds by the confirmed index, as long as that gives a round which is at most 500 ms older (`replica/lead.go`). And a proof's version may fall, though never below what is confirmed,
so `--wait` still knows the lowest that any gate may have.

**Tests.** `TestLeasesAndWindowsGoOnThoughOneKeeperAppliesAnEditLongBeforeTheOthers` fails without the first fix, and in most runs without either of the others. `TestAKeeperThatIsAheadGivesProofsThatGatesCanUse` fails without the second, in virtual time.
The simulation's gates take both horizons, so its check of every seal covers the new one.

**Cost.** Two fields in a proof, which older gates ignore, and which are sent only while an update is unconfirmed. A keeper that is ahead waits for its farther voters, so its proofs are up to 500 ms older.

**A second reader** followed the second horizon through changes of voters, eras, chapters, skipped versions and a tail that has been cut short, and found no window that is dealt twice. A lease is as true for either round, and no proof names less than is confirmed.
The floor under a falling version had no test, and the second horizon had no directed one. `TestTheFloorIsTheLowestVersionThatAnyLeaseRestsOn` and `TestTheSecondHorizonRestsOnNoAnswerThatNamesALaterEntry` each fail without their rule. Gates of bea300c check no proof for unknown fields.
On real nodes, an upgrade from bea300c that went back once had no decision older than 2 s, and no running gate's version fell.
