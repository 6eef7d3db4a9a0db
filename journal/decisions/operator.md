# The command and the console: not saying more than is known

**Decision, which stands.** The command and the console never report more than they know. A change is saved, rejected or unknown, and one try of unknown fate makes the whole outcome unknown. Neither tool guesses from a string's shape whether it is a key or an id.

Each of these began as a way in which a tool could report success, or failure, and be wrong.

**Unknown is sticky.** A change is retried under one id. If the first try times out and the second is
refused, the change is not "rejected": the first may still be on its way. So one try of unknown fate makes
the whole outcome unknown. Only a failure to connect counts as not sent. The test puts a proxy that loses
answers before a real keeper, and finds the change once in the audit trail.

**A key is never guessed from its shape.** Keys move in from other systems, and many are 32 hex digits,
just as an id is. Revoking an unknown id succeeds, by design. Taking the one for the other would print
"enforced everywhere" while the stolen key went on working. The command takes ids, and generated keys,
which have a checksum; anything else needs `--raw`, and it warns if no tenant had the id. The console
looks up both readings, and shows whose key it is before it offers the button.

**That check was missing for the people who needed it.** The role `revoke` could not look a key up, so whoever
was on call got no warning from the command, and the console took a key of 32 hex digits for an id. Trying the
console with each role's token showed it. The role may now look up a key by its id, and where no look-up is
possible, as on a keeper that is cut off, the console revokes both readings.

**A wrong guess: that a saved promotion had moved the vote.** A test that promoted a standby and at once
removed the old voter was refused. The log saves the wish first, and Raft's configuration follows. The
command had printed "votes for its region" too early. The keeper now answers only once it sees that.

**Silent is not down.** The console first called a region that it could not hear "not deciding". Behind a
partial cut that region may hold its lease through others, so it says "out of touch". For the same reason
`tollgate status` asks the other keepers when the first cannot prove itself current: seen from a cut-off
region, the four healthy ones looked dead.

**Failing over.** With the first keeper's region paused, `key revoke --wait` took 7.7 s, of which 5 were
the first try's timeout and 2 the wait for leases (a busy shared machine). A try now gets 3 s, and longer
only once every keeper has been slow. A repeat costs nothing, since it has the same id.

**An import holds its unsaved batches,** four at most, instead of seeking back in its file. So it can move
to another keeper while reading a pipe, and keys need never touch a disk. Two million keys took 10.4 s
on five regions, with the keeper in use killed after 3 s (the same machine).

**A suspension is a change of its own.** At first it was a field of `putTenant`, which replaces the whole
tenant, so any script that put its tenants on each deploy undid an emergency measure. The commands carried the
flag over by reading first, which left a race and did nothing for callers of the API. A conditional change
("only at version N") would have closed the race, and still left the plain call unsafe. Now `putTenant` cannot
touch a suspension. The keeper merges the two and gates still get whole tenants, so the decision path is
as it was. Rotation had the same race, and could have revived a key expired in that instant: it now asks
for `keepSooner`, which the keeper settles as it applies the change.

**`explain` does not replay the past.** That would take every old version of 40 million keys, or a
reconstruction from the audit trail, which abridges large edits and so would sometimes be wrong with
confidence. It explains the present, and `audit --since` shows whether the present is the same as then.

**An import is one audit record.** At a record a batch, 40 million keys made 2,000. The record moves to
each new batch's version and does not stay at the first, so that `audit --since` never misses one.

**The console is plain files,** with no framework and no server code of its own. It can do only what the
operator's token can, and there is no second API to guard.

**Found by fuzzing:** the YAML decoder panics on a tag where it expects a list (`trusted_proxies: !x`).
No config needs tags, so they are refused before it runs. The input is kept as a test.

## The methods that run a cluster

This adds to [the manual](../../docs/api.md).

| Method | Does |
|---|---|
| `AddMember {name, address, ifUnchangedSince}`, `RemoveMember {name, ifUnchangedSince}` | Adds a standby or moves a keeper, which you start afterwards; removes a standby, or answers `not_found` if it is no member. Set `ifUnchangedSince` to a version that you have just read, so that a try which arrives late undoes no later change. |
| `PutRegion {name, weight, reuseName, ifUnchangedSince}` | Sets [how much of a new limit](../../docs/limits.md#weigh-your-regions) a region is dealt. `Status` lists the regions. |
| `RetireRegion {name, dryRun}` | Takes the next steps in [retiring a region](../../docs/runbook.md#retiring-a-region). Send it again until `waitingFor` is empty. |
| `PromoteMember {name, ifUnchangedSince}` | Gives its region's vote to a standby that has caught up, and makes the old voter a standby. It waits until a majority of voters, not counting the old one, is in touch. |
| `Vouch` | Tells this keeper that [its disk is intact](../../docs/runbook.md#a-total-power-cut), so that it stops waiting for other voters. **If that is wrong, saved changes can be lost.** `closesWindows` says that most disks are missing, so [every open window will close](../../docs/runbook.md#a-lost-disk). |
| `EndRestoredSessions`, `RestoreClaims`, `FinishRestore` | The last steps of `tollgate replay`: they end every session, have gates check [the claims behind voided revocations](../bugs/tm4-replay-drops-a-true-claim.md) again, and let gates decide. |
| `ConfirmTime {now, putBack}` | [Moves the log's time](../../docs/runbook.md#log-time-is-held) to the keepers' clocks, if those are within ten minutes of `now`. It goes back only with `putBack`, which closes every open window. See `time` in `Status`. |
| `RaiseFormat {format, ignoreSilent}` | [Ends an upgrade](../../docs/upgrades.md). `Status` has the cluster's `format`, and each node's `release`. |
| `ReopenLimits {tenant or all, id, fromZero}` | Grants open windows of an hour or more [what crashes or a restore took](../../docs/runbook.md#forfeited-quota), or with `fromZero` their whole limit. With an `id` it grants once however often it is sent, and `granted` is the sum for that id. With `all`, repeat it with `from` set to each answer's `next`, until that is absent. |
| `WriteOffUsage` | Gives up [counts that are lost for good](../../docs/usage.md#writing-off), so that bills stop waiting for them. |
| `Backup` | Streams the whole state at one version. Join the chunks to make the file. It holds no secret but webhooks', and no [usage](../../docs/usage.md#on-disk). |

## What the command does in rare cases

This adds to [the manual](../../docs/cli.md).

An imported key of 32 hex digits looks just like an id. Every command asks a keeper which it is, sending its hash and its first 12 digits, and the rest only if some id begins so.
If it is both, or a key that a tenant's token put, `key revoke` revokes it both as an id and as a key, since a tenant can make a key of any id.
So it does if it is neither yet, but in what is plainly a list of ids, because it has known ids or over 1,000 entries and no known key, it counts only as an id.

- Commands on tokens, members, regions, the time and write-offs have no id. Each is sent to one current keeper, and its outcome is unknown if that keeper does not answer.
- Commands that generate a key, or that take a time from now, have no `--id`. Just run them again. If a key's creation ends as unknown, the key is never shown, so nobody can use it.
- `limit reopen --from-zero` is a new grant each time that you run it. If it exits with 2, run it again with the `--id` that it printed, and each window is granted once.
- Other commands that run at the same time cannot make one do more than it says. Only `tenant resume` lifts a suspension, and `tenant put --plan` never changes a tenant's default.
  `key rotate` never lengthens the old key's life, or gives a scope that the old key has just lost. The new key expires when the old one would have without any rotation, unless you give `--expires`. It asks for that if the time has passed, or the audit trail no longer tells it.

Files must be UTF-8, or UTF-16 with a byte order mark, as PowerShell writes. The same holds for a node's config and PEM files.
A flag takes one value, which may not be empty, unless its help says otherwise. Deleting something that does not exist is rejected, since its name is probably misspelt.
A shadow that would take the place of an enforced rule or limit is rejected, and so is a `plan put` that would leave a plan with no limits. Add `--stop-enforcing` if you mean it.
The journal lists [the other slips](../bugs/text-and-flags.md#slips-that-the-command-catches) that get an error or a warning.

- In a file for `apply`, a name is the text that you wrote, so `000123` and `1.10` need no quotes. Only a tenant or a plan called `null` does. A number is decimal, and is never rounded.
- Symbolic links are followed. Files and folders whose names begin with a dot are left out.

In the console, the large figure for each region is the shortest lease among its gates. It starts from 1.9 s, less the time that a
proof takes, and at zero the gate refuses every call. The page shows what one keeper has heard, so a
region that is out of touch with that keeper may still be deciding. If the keeper is itself cut off, the regions turn grey
and the page says so.

Under the lease are the region's decisions a second, split into allowed, limited, denied and told to retry, and their latency inside the gates over the last minute.
Gates report these every 2 to 15 s, and each names only its twenty most refused tenants, so use [usage](../../docs/usage.md) for exact counts.
Paste a refusal's `Tollgate-Decision-Id` to ask why it was refused.
