# Q20: a lowering is forgotten if the log's time lags by over four minutes

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed in format 9,** where [a seal checks the date of an edit](../superseded/late-edits.md). The rest of this page is from before that.

A second reader of [C30](c30-put-back-after-a-deploy.md) found it in simulation, by making the log's time lag by ten minutes. A window of half an hour allowed 150 calls of 100. It has not been seen on real processes.

**Found by** a second reader of the fix to C30.

**The cause.** The ledger remembers a lowering by the log's time, and takes one from over four minutes before a window to have been known to every gate that opened it (`Edits.ceilingOf`).
If the limit is raised again in that window, after a gate has left, the window is pinned at the lower limit. The reserve then holds units that the gate which left has spent.

**When the time lags so.** An entry keeps its time however late it is committed, and the first entries after an outage carry the old time until most voters have spoken. Proofs need no leader, so gates open windows before those entries are committed.
In `lab/sim` we cut every region off for 258 s, just as the leader took a lowering. The window in which the cut ended passed its limit on 10 of 20 seeds.

**The fix** (`replog/replica/gap.go`). After a gap of over 4 s in its proofs, a keeper gives no horizon over four minutes beyond the log's time, until that time has caught up. A gate that lacks an entry then opens no window for which the ledger would forget that entry.
None of the 20 seeds now passes its limit. It only lowers a number in a proof, so no entry, message or seal changes, and leases and revocations do not wait. It protects a gate once every keeper that gives it proofs has the fix.

**The tests.** `TestALoweringThatOutlastsALongSplitIsRemembered` in `lab/sim` has four of those seeds. `TestAfterALongSplitNoProofGoesFarBeyondAnEntryThatItLacks` and `TestAfterAGapTheSecondHorizonGoesByTheTimeOfItsOwnEntry` are in `replica`. Each fails without the fix. `TestNoGapOutlastsItsCause` shows that the cap is lifted in a new cluster, and after an outage, a restore or putting the time back.

**The cost.** After a split of over four minutes, short limits return with the log, and no longer with the leases. On ten seeds the first call was allowed 0.7 to 1.6 s after the split ended, where it had been 0.1 to 0.4 s.
If the log does not return, they stay refused. And if a deletion is among the late entries, gates have not opened the window, so putting the limit back meets what is left of C30.

**What is left.** If proofs go on while the log stands still, so do horizons, as [W16](w16-wait-after-a-boot.md) requires. `TestALoweringWhileTheLogsTimeLagsByMinutesIsRemembered` shows that case, and is expected to fail. We built two other caps, and kept neither.

- **A cap on every proof** also kept the limit on all 20 seeds. But it stops every short limit after four minutes with no leader, so `TestAHorizonGoesOnWhileTheLogStandsStill` failed. With that cap in the model of package `safety`, nothing was overspent in the two tests of a lagging log, but the cases with a late deletion ended at 0 and 99 of 100.
- **A cap while the keeper's own log has an unconfirmed command** passed that test, and overspent on 2 of the 20 seeds. Only the old leader need have the entry, and the other keepers give proofs without it.

The leader cannot mend it by declining an edit, since it may append the edit before the log stops. A gate cannot hold back only the windows at risk, since an idle feed does not tell it the log's time.
That needs the time in a proof, or a ledger that dates a lowering by its seal. Either changes the protocol.

**A second reader found no wrong answer, and one more cost.** A keeper that restarts or is cut off for 6 s while the log stands still takes that for a gap, and every keeper takes a step of all clocks by 6 s for one.
If the log is still standing at four minutes, such a keeper's horizon stops there, even if its gates kept their leases through other keepers. It cannot know that they did, so this stays, and [the guide](../../docs/limits.md#when-something-fails) says so.

In the model of package `replica`, the cap held nothing back after stops of 3 hours, 3 days and 30 days, a restore of a backup 400 days old, or six minutes with no edit.
Forty long splits that ended in random cuts and restarts gave no horizon too far beyond an entry, where 38 did without the fix. On real processes, twelve tests of clocks, restores and outages passed.
After a real split of 255 s, leases were back in 0.5 s and a limit by the second in 0.9 s. Mixed builds were only read, and not run.
