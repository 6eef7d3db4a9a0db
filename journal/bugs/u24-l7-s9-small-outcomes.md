# U24, L7 and S9: small wrong outcomes of commands

**Fixed.** `cmd/tollgate/testdata/slips.txtar` is the test, unless another is named.

**Found by** the outside readers of bea300c.

| What went wrong | Now |
|---|---|
| U24a. An empty expiry or grace meant "never". | It is refused. An empty cell of an import still means never. |
| U24b. `member remove` of a misspelt name said "removed". | The command is rejected. The API answers `not_found`, also to a repeat of a removal: `TestAKeeperIsReplaced` failed before. |
| U24c. A rule that began with `// shadow` was taken for its shadow. | `apply` compares the flags too. |
| U24d. `apply` skipped a linked folder. | It follows links, reads each folder once, and fails on a link that leads nowhere. |
| `--burst 0100` was 64. | It is decimal. |
| `audit --since` stopped at 50 records in silence. | With `--since` it shows all, unless `-n` is given. |
| S9. A rule's text could steer an operator's terminal. | Control characters, and those that reorder text, are printed as `\u001b`, in JSON too. |
| L7. `backup` did not sync its folder. | It does, or fails: `TestABackupSucceedsOnlyOnceItsNameIsDurable`. |
| `migrate` said "nothing to do" after it was killed with the old data aside. | It puts that back and starts again: `TestAMigrationThatWasKilledGetsItsOldDataBack`. |

[U24e](u16-read-then-write.md) and [U24f](u15-imports-under-one-id.md) are on other pages. None of these changes a format.

**A second reader** tried some forty commands with empty values, misspelt names, leading zeros and huge numbers. None that exited with 0 claimed a change that it had not made.
But `audit -n`, `migrate --follow`, `explain --amount` and the flags of `tollgate-lab` still took 010 for 8. They are now decimal, and `audit -n` refuses a negative number.
`TestEveryNumberOnTheCommandLineIsDecimal` tries every such flag of each program, and failed before.
