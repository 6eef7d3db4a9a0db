# A migration trusts a keeper that missed the last run

**Open.** It was found by reading. The steps in `docs/upgrades.md` say to migrate a keeper that was `current` until the stop.

A migration opens long windows if its keeper's ledger shows no gate running. A keeper that went down at such a moment shows that too, though the cluster may have run for days without it.
`migrate --follow` would catch that only if there has been an edit since, because it compares versions, and spending makes none. What was spent in that run can then be spent again.

**A fix** would have the first keeper print a digest of what it carries with its version, and each follower refuse if its own ledger shows more spent. That changes what `--follow` takes, and was not built.

`TestAKeeperDoesNotFollowOneThatMissedWhatWasSpent` is its expected failure. It makes the stale keeper by leaving the shares out of a real disk.
