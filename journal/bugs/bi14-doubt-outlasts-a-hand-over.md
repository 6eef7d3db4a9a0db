# BI14: a whole bill says that it may lack a retired gate's counts

**Fixed.**

**Found by** an outside test of bills.

**How it showed.** A gate stopped cleanly in a cut, and its region was retired. It came back with its folder and handed over every count, but the bill still named it.

**Cause.** `noteHandOver` heeds only the last claim of the start that was given up, and not a later start that answers for it.

**Fix.** In format 10, a claim that answers for a start which was given up deletes that row, unless a part that it owed is lost. `region list` and the audit trail still say what was missing at the retirement.

**Test.** `TestABillLacksNothingOnceARetiredGateHasHandedOverItsCounts`, in internal/keeper/archive.
