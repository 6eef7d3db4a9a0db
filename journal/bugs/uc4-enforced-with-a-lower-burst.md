# UC4: a shadow bucket that is enforced with a lower burst comes out nearly empty

**Open.** 0.2.0 has it too.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md).

**How it shows.** A shadow of 1,000 counted 500 at one gate, and was at once enforced with a burst of 200. It allowed 0 to 40. Put 6 s later, it allowed 187 to 200.

**Cause, by reading.** The other gates' units shrink to the new burst, while the debt that they were to pay stays whole.

**Suggested fix, untried.** Shrink a debt with the units, if that can be shown to keep the bound.

**Test.** `TestAShadowBucketThatIsEnforcedWithALowerBurstKeepsWhatFits`, expected to fail.
