# UA3: an enforced shadow bucket forgets what it had counted

**Partly fixed.** One call too many may still pass, and more in the seconds before a debt has been fetched.

**Found by** an outside test of buckets, on real processes.

**How it showed.** A shadow bucket of 100 that gains 6 an hour counted 100 calls, and was enforced at once or 15 s later. Up to 23 of 32 such buckets then allowed over 110 in all, and one allowed 181.

**The cause.** A shadow's call never waits, so it puts its gate in debt while the units lie at other gates. They were asked for only as calls came, so a fetch that fell short was the last. Once the bucket was enforced, `refill` forgave the debt.

**The fix.** The debt outlasts the shadow, and the gate asks for its units twice a second, with or without calls (`grant/shadowbucket.go`). [UA1](ua1-shadow-bucket-owes-many-bursts.md) says when it is forgiven.
The first attempt still let 17 of 64 buckets allow 101. In simulation, refill had paid part of the last call, and a holder gives only whole calls, so a gate now reports its debt rounded up.
On real processes 7 of 64 buckets then allowed 101, and none more. Four of those were enforced after 15 s, which the simulation does not show, and the cause of that is not known.

**What is left.** Nothing stops the other gates while the units are fetched. In simulation that took up to 4 s, and a bucket that was enforced at once and called 3 s later allowed one call more. Earlier calls can get more.
By reading, a debt is also lost if its gate stops, or is out of touch at the edit, before it is paid. The whole cure is to fence a bucket as it is enforced, as is done for windows. That was not tried.

**The cost.** A gate in debt sends up to two more rounds of messages a second: for 5 s if the bucket is empty, and for up to a minute after a gate has stopped or gone silent.

**The tests.** `TestWhatAShadowBucketCountedStaysSpentOnceItIsEnforced`, in `internal/quota`, failed before the fix. `TestWhatAShadowBucketHasJustCountedStaysSpent` shows what is left, and is expected to fail.
