# BI14: a whole bill says that it may lack a retired gate's counts

**Open.**

**Found by** an outside test of bills.

**How it shows.** A gate stopped cleanly in a cut, and its region was retired. It came back with its folder and handed over every count, but the bill still named it.

**Cause.** `noteHandOver` heeds only the last claim of the start that was given up, and not a later start that answers for it.

**Suggested fix, untried.** Clear the row when a claim answers for that start.

**Test.** `TestABillLacksNothingOnceARetiredGateHasHandedOverItsCounts`, in internal/keeper/archive, is expected to fail.
