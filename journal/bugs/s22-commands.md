# S22 to S26: more commands that did not do what they said

**Fixed.** These came of going through every command again, with the earlier faults in mind. Each test is in `cmd/tollgate/testdata`.

**Found by** our own second pass through every command.

| Id | How it showed, and why | Fix | Test |
|---|---|---|---|
| S22 | `replay` read a key and wrote it back with fewer scopes. An expiry or a loss of a scope in between was undone, as in [U16](u16-read-then-write.md). | `putKey` has `ifNoWider`, and a replay that is refused for it reads again. | `race-replay.txtar` |
| S23 | `key revoke --wait` said "enforced everywhere" when the keeper answered that the version was lost. It took every error for silence, and waited the 2 s out. | It ends as unknown. | `after-saving.txtar` |
| S24 | A command that failed after it had saved a change exited with 1, which promises that nothing changed. We saw that with a full disk behind its output. By reading, an interrupted `--wait` and a later page of `limit reopen --all` did the same. | Once any write is saved, a failure exits with 2. | `after-saving.txtar` |
| S25 | With a tenant's token, `key revoke -f` was refused for over 1,000 keys, since it cut its parts to an operator's size, as in [O6](u14-o6-revoke-list.md). | It then sends parts of 1,000. We revoked 21,000 keys so, in 38 s. | `revoke-as-tenant.txtar` |
| S26 | `apply` passed over a file that ended in `.YAML`, and exited with 0. | The case does not matter. | `apply-capitals.txtar` |

**Cost.** One field in the log, from format 8. Before `upgrade finish`, `replay` keeps its race.

An import that stops at a bad line still exits with 1, as it always has. It says how many keys it saved.

**A second reader** replayed a loss of scope for 2,500 keys and for a revoked one, twice revoked 2,500 keys with a tenant's token under one `--id`, and tried five commands that must still exit with 1. All held.
With the fix of S23 taken out, `after-saving.txtar` fails on "enforced everywhere after 2000 ms".
