# A region that loses power takes its share of a long window

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/limits.md#when-something-fails) states.

**Open.**

**Found by** our design of long windows.

**How it shows.** A tenant's declared home loses power, and is started again. The tenant had made no call, and gets 120 of 1,000. With no home it loses up to 57%.

**The cause.** The marks of a region's gates are kept only in the memory of those gates and their broker. Once both are gone, [the whole share may have been spent](../superseded/long-windows.md).

**The fix.** None is known that keeps the bound.

**The test.** `TestATenantKeepsItsDayThoughItsHomeLosesPower`, in `internal/quota/broker`, is expected to fail. Its control passes.
