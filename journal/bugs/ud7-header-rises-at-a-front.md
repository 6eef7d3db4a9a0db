# UD7: `RateLimit` goes back up at a front when a gate behind it pauses

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** Only the header is wrong. It is a wider case of [RC3](rc3-header-after-a-hop.md), which needed a gate that had stopped.

**Found by** an outside check of a record of clients' calls, on real processes.

**How it shows.** Clients that stayed with one front were told that 979 of 1,000 remained. One gate paused, and those whose charges it had taken were told 999. The others were told 978.
A record with random faults had 49 such answers. Eight came with no fault in that region, on crowded cores.

**Cause.** A front passes on the figure of whichever gate it charged. When one is slow it charges another, which has not yet heard of the first one's calls. RC3's fix, `notePaidElsewhere`, works in a gate's own books, and does nothing at a front.

**Why it stays.** No fix was tried. A front would have to remember its last figure for each limit and window, and tell a stale figure from a true rise, as after a raise or a bucket's refill. That is new state on the path of every call.

**Test.** `TestRateLimitDoesNotRiseAtAFrontWhoseGatePauses`, in `internal/gate`, is expected to fail: the figure rises by 20. Its control has no pause.
