# Retired-bill: a bill that lacked a retired region's counts exited with 0

**Found by.** A review of the known issues.

**How it showed.** Only standard error said that counts were missing, so a billing job took the rows for whole.

**Cause.** Status 3 had been [rejected](../audits/regions-endpoints-and-costs.md), since nothing could ever end it.

**Fix.** The command prints the rows and exits with 3, and a write-off of those hours ends that. Its spans are in a row among the keepers', so no format changes. A bill after a gate's crash still succeeds without up to 15 s of its calls, as promised.

**Test.** `TestRegionsComeAndGo` and `TestAWriteOffOfARetiredRegionsCountsHoldsForItsOwnHours`.

**Cost.** Retiring a dead region takes one more command before its bills exit with 0. Each node that is so written off keeps a small row.
