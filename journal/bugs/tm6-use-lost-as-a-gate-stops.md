# TM6: a used key is not seen if a keeper dies just as its gate stops

**Fixed,** unless the keeper reaches no other within a second, or has over a million uses waiting.

**Found by** an outside test of the fixes to keys and restores.

**How it shows.** A gate allowed a call and stopped, and its keeper was killed at the end of the drain. In two of nine runs the key showed as not seen, though the bill had the call.

**Likely cause.** This is what is left of [BI3](bi3-crash-forgets-uses.md). A keeper gives its receipt up to a quarter of a second before it passes a use on, and a gate that has stopped cannot report it again.

The last round also offered its uses to only one keeper, though its claim went to any, and it ignored a keeper's crash just before.

**Fix.** A keeper holds its receipt until another has the uses, for up to a second. The last round offers uses to every keeper, and repeats the day's if a keeper that had some was lost.

**Cost.** A report of uses takes up to a quarter of a second and a visit to another keeper longer, and that round's counts wait behind it.

**Test.** `TestALastRoundRepeatsTheUsesThatAKeeperMayHaveLost` and `TestAUseShowsAtEveryKeeperBeforeItsBucketIsSaved`. `TestAUseOutlastsACrashJustAfterItsReceipt` has a lone keeper, and is still expected to fail. Saving the uses before the receipt would mend that, and has not been tried.
