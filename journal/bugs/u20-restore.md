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

## Between the restore and `replay`

**Fixed in 0.4.0,** by the last option below. A gate that ran then allowed the keys that were revoked since the backup. `TestAGateThatStartsBeforeTheReplayAllowsNoRevokedKey` and `restore.txtar` are the tests.

**What we tried.** A restored keeper gave gates no proofs, so they stayed `stale`. In `serveProofs`, `k.prove` ran only if `View.MayHaveRestoredSessions` was false, which `replay` brings about.
A second build ended the hold at any write of an operator's. Each ran as a real keeper and a real gate, through the runbook's steps. The cells have the answers to a good key and to a revoked one, 10 s after the gate started. One run each:

| Before starting the gate, the operator | 0.2.0 | Held until `replay` | Held until any write |
|---|---|---|---|
| Runs `replay` | 200, 401 | 200, 401 | 200, 401 |
| Revokes the key with an on-call token, as in "Without replay" | 200, 401 | **503,** 503 | 200, 401 |
| Has no copy of the trail, and so nothing to replay | 200, 200 | **503,** 503 | **503,** 503 |
| Repeats an import, and has yet to replay | 200, **200** | 503, 503 | 200, **200** |

The first hold closes the hole, but leaves two operators who follow the manual of 0.2.0 with no service at all, and one of them has no token that could end it. The second strands one of them and does not close the hole. We kept neither.

**Why no keeper can do it.** Take one cluster in which a key was revoked after the backup, and one in which nothing happened. Lose all disks of both, restore, and start a gate. Every keeper holds the same bytes and gets the same requests in both.
In the second the operator has done all that the manual asks, and gates are promised to reload by themselves, so the key must be allowed. So it is allowed in the first. A hold that runs out only moves that moment, and makes every outage that much longer.

**Gates could tell the two apart,** if they outlive the loss or have a `data` folder. We did not build that. A gate that refused by its own memory would answer unlike one with no copy, at the same version.
One that handed its revocations to the log would let a stolen gate key revoke any key for ever, and a restore could no longer take back a thief's revocations.

**What does** is a new step that every restore must take, such as naming a trail or saying that there is none. That breaks every script for 0.2.0, at the worst moment to find out.
We took that cost for 0.4.0, since `restore` and `status` both name the step, and a revoked key that works is worse than an outage that lasts one command longer.
`replay` ends the hold only if its trail has no gap and ends at a lost version. So an empty file, or a trail taken after the restore, leaves gates refusing.

Keepers first sent no proofs at all meanwhile. Gates took that for dead keepers, and moved to another about every 1.5 s, which could interrupt a large snapshot. Now the proof is sent, marked `withheld`.
