# TK4: on slow links, a shadow with `per` gave 503 while a gate paused

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed, wherever a notice's one commit takes under about 700 ms.** It came with the last part of [RC4's fix](rc4-shadows-dropped-counts.md), which we kept since that bug exceeded a limit.

**Found by** an outside test of the fixes.

**How it showed.** With round trips of up to 300 ms and the counting gate paused for 1 s, 2 calls were refused in one run, and 100 in a noisy one.

**Cause.** A call has 900 ms for the lost hop and the log's notice. By our reading it could need two commits, since a keeper proposed no notice while another was on its way, and each further shadow makes a new one.

**Fix.** A keeper has up to eight such entries on their way, and proposes no notice twice meanwhile. On real processes with those links, three pauses then refused none of 16,000 calls, and the longest took 0.71 s.

**Test.** `TestANoticeDoesNotWaitForTheCommitOfAnother`, in `internal/keeper`, failed first.

**Cost.** Up to seven more entries wait in a keeper's queue during an outage.

**What stays.** If neither the counting gate nor the log answers in time, the call gets 503. To allow it would leave a count that no enforcement could wait for.

**The test of what is open.** `TestAShadowRefusesNoCallThoughTheLogHasNoLeader`, in `internal/gate`, is expected to fail.
