# The first burst after a raise gets only its region's old share

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** the design of [lending a raise](../superseded/lending-a-raise.md), whose cost it is.

**How it shows.** An unused monthly limit is raised from 100 to 1,000. Four seconds later, 20 of a burst of 100 pass in one region of five.

**The cause.** A broker lends more than its old share only once the log has its word, and it gives that word only when the share runs low.

**The fix.** That page has the options. The one that avoids this loses units when a region loses power.

**The test.** `TestABurstWithinItsRegionsSharePassesAfterARaise`, in `internal/quota/broker`, is expected to fail. Its control passes.
