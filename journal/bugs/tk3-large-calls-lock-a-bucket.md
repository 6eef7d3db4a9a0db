# TK3: large calls in several regions lock a bucket

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Partly fixed.** It is what is left of BU1, and 0.2.0 has it too.

**Found by** an outside test of the fixes.

**How it shows.** Clients in three regions retried calls of 43 to 45% of the burst. Nothing passed for up to 160 s, though the bucket fills in 50.

**Cause.** Units that a region gathers have too little room there, and while they lie so the bucket gains nothing. Several regions each gathered by a guess of what the others had, and none reached a whole call.

**The fix so far** is `holder/gather.go`. A region that lacks a large call asks the others what they have, once a second. It gathers only if the whole bucket has enough and no other region's need comes first.
Units that turn out to be too few are sent back.

**What failed.** At first a holder passed the units on to the waiting gate as they came. That gate spilled them as too few, and a call of 90% of a burst never passed. The holder now keeps them until a call fits.
Having that gate keep them instead also worked, but left 40 of 100 histories of the test below failing, against 34.

On real processes the longest gap fell to 52 s, and 23 of 24 tenants had none over 30 s, where one region alone has 24.

**Still open.** In those 34 histories, no call passes for 5 s although one fits.
Gathering only with one or two seconds' refill to spare left 35 and 50. Believing another region's answer for longer, or yielding to any large call there, changed nothing.

**Test.** `TestSomeRetriedCallThatFitsABucketPassesWithinFiveSeconds`, in `internal/quota`, is expected to fail.
