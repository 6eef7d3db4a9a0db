# MO2: a long shadow that had counted its whole limit allowed hundreds more once it was enforced

**Found by** an outside test of monthly limits, on real processes with no fault.

**How it showed.** A monthly shadow of 3,000 had counted 3,000 calls, and was enforced ten quiet seconds later. Other regions then allowed 186 to 535 more.

**Cause.** Brokers lent as usual for 2 s after an enforcement, so that no call was refused while regions reported their counts. A gate reports a large shadow's
count only every 30 s, so in those 2 s brokers lent as if nothing were spent. The judge of package `broker` allowed 5 s, which only a lowering is promised.

A second cause showed once the judge counted every allow. A shadow did not count the calls that it would have refused. They were allowed all the same,
so a limit that was raised and enforced in one window was passed by that many.

**Fix.** Nothing of an enforced window is lent until every region has settled it (`long.Record.HasAllCounts`). The 2 s now only say when operators are shown
the window as forfeited. `Record.Silence`, which kept the timer running while the log stood still, is gone. A shadow counts the calls that are over it too, unless it is a bucket.
Nothing in the log changes.

**Test.** `checkEnforced` in `internal/quota/broker/enforced_test.go` judges every allow of every history. `TestNoHistoryOfLateMessagesPassesATightenedLimit`
delays messages by up to 20 s, and failed 19 of its 150 histories before the fix.

**On the way.** With no grace, a region held back its whole share just when it should give its excess to the reserve, so a crash would have forfeited more.
It now works out its excess from what it holds, and not from what it may lend.

**Cost.** Calls get `share_empty` for a moment after an enforcement or a deep lowering: see [the measurements](../superseded/fences.md#cost). `tollgate quota` can show a shadow as having spent more than its limit.
