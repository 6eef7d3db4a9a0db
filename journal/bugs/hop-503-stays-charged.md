# A call that gets 503 at a front stays charged

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** our design of the hop.

**How it shows.** The gate that charges it pays, and its receipt is over 100 ms late. The call gets `quota_unavailable`, and its unit stays spent.

**The cause.** [The hop](../superseded/hop.md) has no way to give a charge back.

**The suggested fix, untried.** Have the front return a paid receipt that comes too late.

**The test.** `TestACallThatGets503AtAFrontSpendsNothing`, in `internal/gate`, is expected to fail. Its control passes.
