# U20: a restore brought rotated and expired keys back

**Fixed.** The runbook's steps repeated only revocations, and left suspensions and tokens to be done by hand.

**Found by** the outside readers of bea300c.

`tollgate replay` now reads the saved audit trail, works out what had been taken away by its end, and takes that away again: keys, their time, their scopes, tenants and tokens.
It gives nothing, so it can run twice. Revoking every key that had an expiry would have been simpler, and would have ended keys that had months to run.
The trail does not hold an import's keys, so the runbook says to run later imports again first.

`cmd/tollgate/testdata/restore.txtar` reads its commands from the runbook.

**Why `jq` is not enough.** The case that showed the bug read a `jq` line from the runbook, and gave its ids to `key revoke`. No line of that form leaves every key as dead as it was, since it can only revoke a key or leave it alone.
Take a key that was rotated an hour ago with the usual grace of a day. If the line leaves it out, it never expires, which is this bug. If the line lists it, it is revoked for ever 23 hours early, while its owner still uses it.
Nor can a list of ids take away a scope, suspend a tenant or end a token. So the steps use `replay`, and `restore.txtar` makes that case's checks on them.

**Without `replay`.** An operator who has gone back to the release before has no such command, and one who is on call has no token for it. The runbook left them with nothing, and now has a `jq` line for them.
It lists the keys that were revoked or whose last expiry has passed, and the page says what it leaves out. `restore-without-replay.txtar` runs it from the page, and fails with the line that the runbook had at first. The case that showed the bug runs it too.

**Cost.** One more command. It exits with 3 if the trail had dropped records.

**A second reader** replayed a trail of 45,000 revocations, and took out of `replay` in turn its revocations, its rotations and its expiries. `restore.txtar` failed each time, so it is as strict as the case that showed the bug.

**A third reader** compared the two line by line. `restore.txtar` ends a key in each of the same three ways, and asks for the exact reason where that case took any refusal. It has one keeper where that case had five, which the bug does not depend on.

**Between the restore and `replay`,** a gate that runs allows the keys that were revoked since the backup. A restored keeper holds the same bytes whether or not any was, so it cannot refuse just those.
It could hold all gates until an operator speaks, but gates are promised to reload by themselves, and there may be no trail to replay. We did not build that. The runbook keeps gates stopped until `replay` has run. `TestAGateThatStartsBeforeTheReplayAllowsNoRevokedKey`, in cmd/tollgate, is expected to fail.
