# A later start answers for a gate only with proof that it has ended

**Fixed in format 9, and it stands.** Bills wait for each start of a gate until its last claim, the end of its lifeline, or its data folder shows that it has ended. The cost is a write-off after a gate's machine loses power.

## The problem

A gate that was cut off still held its last 15 s. If another started under its name, bills went on without them ([U30](u29-u30-u31-starts.md)). We had called that impossible to fix, but it was a choice of availability.

## The options

| Proof | Verdict |
|---|---|
| Only a last claim or a lifeline's end | Sound, but a clean stop in a cut, a kill together with the keeper, and every kill behind a proxy would need a write-off. `usage-crashes.yaml` kills a whole region. |
| Any mark in the data folder | Unsound: a second gate may run from a copy. |
| A mark that says "stopped", written after the last parts | Kept. It is true in every copy. |
| A lock on the start's own file, with that file's boot, device and inode written in it | Kept. While a process holds a file, no other can take its inode, so whoever can lock the same file in the same boot knows that the process is gone. |
| The same folder after a reboot | Not kept. It looks just like a disk that was cloned or detached from a machine that is only cut off. |

A start empties its file while it cannot save its parts, and nobody answers for it if a part is damaged. Parts that its asks had named must still be entered.

We first had the keeper acknowledge each answer, and the gate then forget it. But a restore brings back the rows of starts that have since ended. So every claim names the last 32, which also needs no acknowledgement.
More than 16 starts in a row that end unseen, each before its first claim, share a row that only a write-off ends.

## The second write-off after two restores

A sample had only its day for a date. It now has the version at which it was given, and the log lists write-offs with theirs. If a log has a write-off and lacks a sheet that was named before it, the sheet was lost before it.

**Tests.** `TestABillWaitsForAGateThatIsReplacedWhileItIsCutOff` and `TestASampleThatNoKeeperSawHoldsUpNoBillAfterAWriteOffAndARestoreOfThatDaysBackup` were expected failures. `TestAStartAnswersOnlyForOneThatHasProvablyEnded` has the folder's cases.
