# UG6: among gates of two releases a shadow bucket's debt never ends

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It only refuses calls. It takes an upgrade of gates first, and an enforcement through a keeper of 0.2.0, since an upgraded one refuses that.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes.

**How it shows.** Half the gates were upgraded. A shadow that fills in 10 s was over once, was idle for 40 s, and was enforced. In 25 s it allowed 0 or 1, where one that had never been over allowed 147.

**Cause.** What a gate owes for calls that counted as over ends only with a count that every gate answers, and older gates answer none. At the enforcement all of it is charged.

**Why it is not fixed.** Two cures were suggested. We ran neither, since by reading each trades these refusals for calls too many.

- Let the debt lapse after a fill time. Under steady calls one central bucket never fills, while the gates still have the units that are owed.
- Keep no such debt before format 10. The same enforcement would then allow calls that the shadow had counted.

**Test.** `TestAShadowBucketThatHasFilledAmongOlderGatesIsFullOnceEnforced`, in `internal/quota/safety`, is expected to fail. A gate that no frame reaches stands for the older one.
