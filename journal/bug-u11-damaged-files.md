# U11, U12, U23: damaged files of usage were believed, or found late

**Fixed.** Every byte that is read from a file of usage is checked, and every file is checked at each start and about once a day.

**How it showed.** A used key was "not seen" when its file was empty or not yet copied (U11). After a loss of power, bills were refused or short for minutes, as damage was found a file at a time (U12). One flipped bit in a sheet's offsets emptied a bill (U23).

**Cause.** Only a copy checked a file's sum. Nothing remembered that a file had been set aside.

**Fix.** When a file's sum is checked, the keeper keeps a sum of each 4 KiB in memory, and checks each later read against those (`archive/blocks.go`). A name that ends in `.damaged` now stands for a file that must come back, and bills for its period wait for that.
A key's last use is "unknown" while its file may be missing. A start merges two files of one bucket, where it used to delete one, and it no longer deletes a damaged file in silence.

**Tests.** `TestAUsedKeyIsNeverShownAsNotSeen`, `TestDamageIsFoundAndMendedBeforeAKeeperIsReady`, `TestNoFlippedBitIsBelieved` and `TestMixedCopiesOfAFolderKeepEveryLastUse`.

**Cost.** A start reads the whole folder once before the keeper is ready. The sums take 5 MB of memory at full size. `KeyInfo` has `lastUseUnknown`.
