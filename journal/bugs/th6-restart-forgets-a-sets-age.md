# TH6: after a restart, a stale cache brought a withdrawn signing key back

**Fixed.**

**Found by** an outside test of credentials.

**How it showed.** Three keepers were restarted behind caches that served the old set with its true `Age`. One got a single fresh answer, and then the withdrawn key worked in every region.

**Cause.** A keeper compared `Age` only with the time at which it had itself seen the log's set change. A restart forgot that, so the old copy looked like the provider going back.

**Fix.** It also compares `Age` with the time in the log.

**Test.** `TestNoKeeperAloneBringsBackAWithdrawnKey` had left out a restart wherever a copy had an age. It now has both together.
