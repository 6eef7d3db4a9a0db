# TM6: a used key is not seen if a keeper dies just as its gate stops

**Fixed,** unless the keeper cannot write to its disk, and reaches no other or has over a million uses waiting. Since [UF1](uf1-uses-lost-with-every-keeper.md) it writes the file in every case.

**Found by** an outside test of the fixes to keys and restores.

**How it shows.** A gate allowed a call and stopped, and its keeper was killed at the end of the drain. In two of nine runs the key showed as not seen, though the bill had the call.

**Likely cause.** This is what is left of [BI3](bi3-crash-forgets-uses.md). A keeper gives its receipt up to a quarter of a second before it passes a use on, and a gate that has stopped cannot report it again.

The last round also offered its uses to only one keeper, though its claim went to any, and it ignored a keeper's crash just before.

**Fix.** A keeper holds its receipt until another has the uses, for up to a second. If none has, it first writes them to a file, which goes once their buckets are saved. The last round offers uses to every keeper, and repeats the day's if a keeper that had some was lost.

**Cost.** A report of uses takes up to a quarter of a second and a visit to another keeper longer, and that round's counts wait behind it. A keeper that is alone syncs a file for each report of uses.

**Test.** `TestALastRoundRepeatsTheUsesThatAKeeperMayHaveLost` and `TestAUseShowsAtEveryKeeperBeforeItsBucketIsSaved`. `TestAUseOutlastsACrashJustAfterItsReceipt` has a lone keeper, and failed before the file.
`TestAUseOutlastsACrashThoughAMillionWait` failed until UF1 was fixed. A second reader found that it had then been made to wait for the write, which hid a slow disk: with a million waiting, an empty queue was taken for another keeper's copy, and the receipt went after a second. Uses that are not passed on now wait for the disk, and the test has a slow one.
