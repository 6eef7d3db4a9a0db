# A bill is silent about a gate's crash

**Open.**

**Found by** a review of the known issues.

**What was seen.** A bill lacks up to 15 s of a crashed gate's calls, and exits with 0.

**Cause.** Those counts were only in the gate's memory, and a killed gate is promised to need no write-off.

**An attempt that failed.** Commit 5fe7e1cb had bills warn of each hour in which a gate crashed. It also warned of a paused gate that was retired, woke and handed over every count, so `TestRegionsComeAndGo` failed. We undid it. A next attempt must withdraw the warning when a gate's last report comes.

**Test.** None yet.
