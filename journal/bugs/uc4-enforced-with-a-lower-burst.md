# UC4: a shadow bucket that is enforced with a lower burst comes out nearly empty

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** 0.2.0 has it too.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md).

**How it shows.** A shadow of 1,000 counted 500 at one gate, and was at once enforced with a burst of 200. It allowed 0 to 40. Put 6 s later, it allowed 187 to 200.

Since [the fence](ua3-enforced-shadow-bucket-forgets.md#the-second-fix), 16 such buckets allowed 0 to 90 on real processes, against 37 to 171 just before it. The simulation gives 31 to 40 with the fence or without.

**Cause.** We first blamed the debt, which stays whole while the other gates' units shrink. But in simulation a bucket that was never a shadow does the same: lowered within about a second of a burst that was partly refused, it kept 25 to 39 of 200.
Holders have then gathered the units in one region for the retries. Units that are away from their room each pay the whole of a lowering, as in [K3](k3-q10-surplus.md).

**What failed.** Each was simulated with twelve gaps of 0 to 1.4 s between the calls and the edit. None is in the code.

| Attempt | Calls allowed, of 200 |
|---|---|
| What the lowering takes from any gate pays debts | 31 to 40 |
| A gate forgets its backlog as the bucket is enforced | 116 with no gap, and otherwise 15 to 40 |
| Holders move nothing for 1.5 s after a lowering | 186 with no gap, and otherwise 15 to 40. That would pass the test, and mend little else. |

**Untried.** Have the gates count the bucket, and take the lowering from it once.

**Test.** `TestAShadowBucketThatIsEnforcedWithALowerBurstKeepsWhatFits`, expected to fail.
