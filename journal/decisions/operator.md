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
