# UD4: a call with only a shadow limit waits for other regions

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It came with [RC4's fix](rc4-shadows-dropped-counts.md), which we keep since that bug exceeded a limit.

**Found by** an outside check of clients' records against the promises.

**How it shows.** A region's two gates are stopped cleanly. At its front, the first call of a tenant whose only limit is a shadow takes 150 to 265 ms, with neither `Tollgate-Max-Wait` nor `waitMs`. A call with no limit takes 1 to 5 ms.
The code allows 900 ms. A gate that has yet to be listed waits likewise, as does one that cannot place a subject's count. That breaks [the promise that decisions are local](../../docs/guarantees.md#7-local).

**Cause.** No gate of the roster can take the count, so the call waits until the log has committed a notice of arrears (`awaitNotice`, in `gate/notice.go`). If that takes too long, it gets [503](tk4-shadow-refuses-on-slow-links.md).

**No fix was tried.** To answer at once would allow calls that no enforcement waits for, and so units too many. RC4's page has the other options.
A front could keep a notice open at all times, but then any front's death would close every newly enforced shadow.

**The test.** `TestAShadowsCallWaitsForNoOtherRegion`, in `internal/gate`, is expected to fail. Its control passes.
