# OP4: going back to 0.1.0 blocks the day's bill

**Fixed** for a cluster that goes from format 8 straight to 10.

**Found by** an outside test of the operator's tools.

**How it showed.** After `upgrade finish`, one tenant sent `Tollgate-Cost`. The cluster was restored with 0.1.0 and its `usage` folder. The day's bill was refused, and a write-off did not free it.

**Cause.** `AppendRow` begins a row that has units with a zero. 0.1.0 takes that for damage, and sets aside the sheet with every other tenant's rows.

**Fix.** Such a cluster writes a shard that has units twice: whole, in a frame that the decompressor skips, and then without units (`archive/unitless.go`).

**What is left.** 0.1.0 and 0.2.0 decompress the same bytes, and one refuses the very row in which the other finds units. So no file suits both. A cluster that has been in format 9 writes for 0.2.0, and cannot take those days' bills back to 0.1.0. We did not write a converter.

**Test.** `TestSheetsSuitTheReleaseThatAClusterCanGoBackTo`, in internal/keeper/archive.

**Cost.** Those shards are twice as large. Back in format 8, either older release shows one unit for each call, as for any call of that format. The units return with the next upgrade.
