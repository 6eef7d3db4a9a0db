# U20: a restore brought rotated and expired keys back

**Fixed.** The runbook's steps repeated only revocations, and left suspensions and tokens to be done by hand.

`tollgate replay` now reads the saved audit trail, works out what had been taken away by its end, and takes that away again: keys, their time, their scopes, tenants and tokens.
It gives nothing, so it can run twice. Revoking every key that had an expiry would have been simpler, and would have ended keys that had months to run.
The trail does not hold an import's keys, so the runbook says to run later imports again first.

`cmd/tollgate/testdata/restore.txtar` reads its commands from the runbook. It runs no `jq`, since the steps no longer have any.

**Cost.** One more command. It exits with 3 if the trail had dropped records.

**A second reader** replayed a trail of 45,000 revocations, and took out of `replay` in turn its revocations, its rotations and its expiries. `restore.txtar` failed each time, so it is as strict as the case that showed the bug.
