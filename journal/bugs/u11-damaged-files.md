# U11, U12, U23: damaged files of usage were believed, or found late

**Fixed.** Every byte that is read from a sheet or a bucket of last uses is checked, and every such file is checked at each start and about once a day.

**Found by** the outside readers of bea300c (U23). They also widened U11 and U12, which were already known, U12 from [the fourth audit](../audits/audit-4.md).

**How it showed.** A used key was "not seen" when its file was empty or not yet copied (U11). After a loss of power, bills were refused or short for minutes, as damage was found a file at a time (U12). One flipped bit in a sheet's offsets emptied a bill (U23).

**Cause.** Only a copy checked a file's sum. Nothing remembered that a file had been set aside.

**Fix.** When a file's sum is checked, the keeper keeps a sum of each 4 KiB in memory, and checks each later read against those (`archive/blocks.go`). A name that ends in `.damaged` now stands for a file that must come back, and bills for its period wait for that.
A key's last use is "unknown" while its file may be missing. A start merges two files of one bucket, where it used to delete one, and it no longer deletes a damaged file in silence.

**Tests.** `TestAUsedKeyIsNeverShownAsNotSeen`, `TestDamageIsFoundAndMendedBeforeAKeeperIsReady`, `TestNoFlippedBitIsBelieved` and `TestMixedCopiesOfAFolderKeepEveryLastUse`.

**Cost.** A start reads the whole folder once before the keeper is ready. The sums take 5 MB of memory at full size. `KeyInfo` has `lastUseUnknown`.

**A second reader** deleted, cut, emptied, zeroed and lengthened the files of running keepers, and got no short bill and no wrong last use. With all five copies ruined, bills were refused.
But a keeper whose copy of a bucket had been deleted while it was stopped then called a used key "not seen", since keepers do not tell each other what they have set aside. The other four said "unknown".
By reading, the file of last uses that were waiting at a clean stop had no sum. Those are [Y1, which is open, and Y2, which is fixed](y1-y2-last-uses.md).
