# One reader for text, and one guard for flags

**It stands.** Every text file goes through `sys/textfile`, which takes UTF-8, or UTF-16 with its mark, and refuses the rest. Every flag of `tollgate` refuses a second value and an empty one unless it opts out.

**The problem.** A manifest in Windows-1252 was applied with each accent replaced, so its `forbid` forbade nothing. A request that could not be encoded was called unknown, though it was never sent.
Flags were guarded one by one, so `--tenant a --tenant b`, `--role` and `--data ''` were not.

| Option | Why, or why not |
|---|---|
| Guess the code page | A wrong guess changes a rule in silence. |
| The library's decoder for UTF-8 | It replaces what is invalid. Its validator refuses that, but does not run behind a byte order mark unless it is chained after it. |
| Allow zero bytes, which are valid UTF-8 | UTF-16 with no mark would pass, as when PowerShell appends a revocation to `ca.pem`, and be ignored. |
| Refuse a repeated flag in the lab too | `make bench FLAGS=…` overrides the Makefile's flags that way, so the lab only warns. |
| Have a limit on `GET` charge `HEAD` | It would change what saved limits mean. It is warned of, as a rule is. |

**Tests.** `TestNoFlagDropsAValue` walks every flag. `cmd/tollgate/testdata/files.txtar` has the files.
