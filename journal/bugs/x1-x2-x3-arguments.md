# X1, X2 and X3: commands that acted on something else, and exited with 0

**Fixed.** They are of the kind of [U14](u14-o6-revoke-list.md) and [U24](u24-l7-s9-small-outcomes.md). The test is `cmd/tollgate/testdata/arguments.txtar`.

**Found by** someone who was not recorded.

| Id | How it showed, and why | Fix |
|---|---|---|
| X1 | `key revoke --wait -f a -f b` said "enforced everywhere", and the keys in `a` still worked. The library keeps only a flag's last value. So `--method POST --method PUT` limited only `PUT`, and `apply -f a -f b` read only `b`. | A second value is refused where one might think that they add up: `-f`, what narrows a limit (in `plan put` too), and the filters of `audit`, `usage` and `session list`. |
| X2 | `key list "$TENANT"` listed every tenant's keys if the variable was not set, and a script may revoke what it lists. Likewise `--key ""` limited all of a tenant's keys, `usage --from ""` billed from the beginning, and `--admin ""` or `--token ""` used the environment's. | An empty value is refused for those, for the flags of X1, and for the tenant of `rule list` and `limit list`. |
| X3 | `backup -` wrote a file called `-`, though `restore -` reads standard input. So a pipe after it got one sentence and no backup. A named pipe, or a link such as `/dev/stdout`, was replaced by a file. | `backup` refuses `-`, and a name that leads to a standard stream or to anything but a plain file. |

**Cost.** A script that passes an empty value on purpose must leave the flag out.

**A second reader** found no script, document or lab that is now refused, and that a later `--admin` or `--token` still overrides a wrapper's. But the first fix refused every link, so a nightly job that keeps `latest.bak` as a link would have made no more backups.
Writing through that link would destroy the night before's. So a link to a plain file is replaced, as it always was, and a warning says that its target is unchanged.
