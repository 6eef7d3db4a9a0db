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

## Slips that the command catches

This adds to [the manual](../../docs/cli.md), and is true of 0.2.0.

- **Files are UTF-8,** or UTF-16 with a byte order mark, as PowerShell writes. Lines may end in any way. Any other encoding is rejected with the line's number. The same holds for a node's config and PEM files.
- **A flag takes one value, which may not be empty,** unless its help says otherwise. Nor may the tenant of a list, or an expiry, be empty. The four flags that reach a keeper may be given again, and the last one wins.
- `rule delete`, `limit delete`, `plan delete` and `member remove` are rejected if there is no such thing, since the name is probably misspelt. With `--id` the first three only warn.
- A limit is saved with a warning if it charges `GET` and not `HEAD`, has a pattern such as `*` in its path prefix, names a key that its tenant does not have, or differs from another's name only in case. A cost of 0 is rejected.
- `backup` writes only a plain file, and refuses `-`, a pipe or a device. It replaces a link to a file, with a warning, and leaves that file alone.
