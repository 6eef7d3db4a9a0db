# UA3: an enforced shadow bucket forgets what it had counted

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed from format 10, unless a gate died in debt long before the edit.**

**Found by** an outside test of buckets, on real processes.

**How it showed.** A shadow bucket of 100 that gains 6 an hour counted 100 calls, and was enforced at once or 15 s later. Up to 23 of 32 such buckets then allowed over 110 in all, and one allowed 181.

**The cause.** A shadow's call never waits, so it puts its gate in debt while the units lie at other gates. They were asked for only as calls came, so a fetch that fell short was the last. Once the bucket was enforced, `refill` forgave the debt.

**The first fix.** The debt outlasted the shadow, and the gate asked its holder for the units twice a second, with or without calls.
The first attempt still let 17 of 64 buckets allow 101. In simulation, refill had paid part of the last call, and a holder gives only whole calls, so a gate now reports its debt rounded up.
On real processes 7 of 64 buckets then allowed 101, and none more. Nothing stopped the other gates while the units were fetched, and a debt was lost if its gate stopped, or was out of touch at the edit.

## The second fix

The rule is that of [windows](../superseded/fences.md): nobody spends what another gate may owe until that gate has answered, or its worst case has been counted.

- A gate owes every call that it had no units for, even one that it counted as over (`grant/shadowbucket.go`). A cut makes calls look over that one central bucket would have paid for.
- The debtor asks each gate directly, for a part in proportion to what that gate has (`custody/bucketdebts.go`). The holder's asking twice a second is gone.
- A debt is forgiven only as far as a count of every gate shows that the units do not exist. That ends [UC3](uc3-debt-forgiven-in-a-cut.md).
- An enforcement is fenced until every gate states that it owes nothing. The fence ends anyway once the bucket would have filled.
- A gate that stops hands its debt over. One that is silent is waited for. For one that is dead, the others owe all that the bucket can hold, so it starts empty.
- Keepers refuse to enforce a shadow bucket before format 10, and one from before then until it would have filled, as for windows.

The 101st call was not traced. We saw it six times more, 1.7 to 5.3 s after the edit, and never with the fence, which does not depend on its cause.

Each row is 16 buckets of 100 on real processes, with two gates in each of five regions. The figure is how many allowed more than a central bucket would have.

| Before the edit | Before the fix | After |
|---|---|---|
| 100 calls at one gate, just before | 5, by one call | 0 |
| The same, 15 s before | 0 | 0 |
| The region's gates cannot dial each other for 9 s | 10, by 19 calls | 0 |
| The same cut, with the calls spread over 8 s | 6, by up to 23 | 0 |
| 80 calls, and the region is cut from two others until 3 s after the edit | 3, by up to 13 | 0, and all 20 that were left passed |
| 80 calls in that cut, and the gate is stopped | 16, by up to 20 | 0, and all 20 passed |
| 100 calls in that cut, and the gate is killed | 16, by up to 41 | 0 |

**What went wrong on the way.**

- The worst case was first one burst. When the same edit lowered the burst from 1,000 to 50, the gates had more than that until the next second, and 16 calls passed. Adding the gate's own units still let one pass, from a lot that was on its way. It now adds the toll.
- A gate that had been out of touch kept units parked for good once the burst was lowered, and so voided every count. A count now takes them in first.

**The cost.** With no fault, the first call passed 0.1 to 0.3 s after the edit was acknowledged, on real processes. In simulation a bucket at three times its rate first allowed a call up to 2.2 s later than before.
Such a shadow sends more messages between regions: 16 to 82 a second on ten gates, against 14 to 51. Each count asks every gate, so that grows with the square of their number. A shadow at 80% of its rate sends no more than it did, and nor does an enforced bucket.
A crash within ten fill times makes an enforced bucket start empty, though the dead gate most likely owed nothing. A silent gate, or a cut between gates, shuts it for up to its fill time.
By reading, a gate that starts within a fill time of the edit fences the bucket until another tells it that all had answered. If every gate has restarted, a crash then empties the bucket too.

**What is left.**

- The log forgets a missing gate after an hour, and a fence looks back ten fill times. A debt that died before that is lost. It matters only if the bucket has not been full since.
- A count overlooks lots of up to a second's refill that are on their way.

**The tests.** `TestWhatAShadowBucketHasJustCountedStaysSpent`, in `internal/quota`, was expected to fail and now passes. `internal/quota/safety/shadowbucket_test.go` has one test for each fault, and
`TestNoHistoryOfAShadowBucketLeavesItMoreThanACentralOne`, which judges every allow against a central bucket. Before the fix 12 of its first 100 histories overspent, when it did not yet lower bursts.
`TestAShadowBucketsDebtOutlastsTheRecordOfItsDeadGate` shows what is left, and is expected to fail.
