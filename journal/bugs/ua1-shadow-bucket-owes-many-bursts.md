# UA1: one spike leaves a shadow bucket owing a burst at every gate

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed, unless a gate has lately stopped or gone silent.**

**Found by** an outside test of [BU13's fix](bu13-shadow-bucket-is-never-over.md), which caused it, on real processes.

**How it showed.** A shadow bucket of 40 that fills in 20 s had a spike of 30 calls at each of ten gates. It was enforced 30 s later, and allowed 6 calls.

**The cause.** Each gate may owe the whole burst, since it cannot tell at once what the others have. All those debts were paid from the refill, though one central bucket would have refused the calls and owed nothing.

**The fix.** When a debt has stood for 5 s and the bucket is empty, the gate forgives all but one call of it (`ForgiveBeyond`). It may then owe only what the bucket can have gained since.
Nothing is forgiven while the gate is out of touch, or while a gate that stopped or went silent may have units (`MayHideFromBucket`), since that would bring [UA3](ua3-enforced-shadow-bucket-forgets.md) back.
Forgiving after 2.5 s was tried first. A bucket at three times its rate then counted 266 calls as over, where a central one refuses 300.

**The cost.** After such a spike the bucket is full some 5 s, and the refill of a call for each gate, later than a central one. The calls that are forgiven are never counted as over.
At first five seconds without units were taken for an empty bucket. That caused [UC3](uc3-debt-forgiven-in-a-cut.md), and it now takes a count of every gate.

**The test.** `TestAShadowBucketFillsAgainAfterASpikeAtEveryGate`, in `internal/quota`, allowed 8 calls before the fix.

**The test of what is open.** `TestAShadowBucketFillsAgainAfterASpikeThoughAGateHasDied`, in `internal/quota`, is expected to fail: the bucket allows under 30 calls of 40. Its control passes.
