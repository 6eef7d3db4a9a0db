# A migration trusted a keeper that missed the last run

**Fixed.** The version that a migration prints now covers what was spent, and a keeper that knows more refuses to follow it (`migrate/mark.go`). It was found by reading.

A migration opens long windows if its keeper's ledger shows no gate running. A keeper that went down at such a moment shows that too, though the cluster may have run for days without it.
`migrate --follow` caught that only if there had been an edit since, because it compared versions, and spending makes none. What was spent in that run could then be spent again.

| Option | Result |
|---|---|
| Compare the log's index | Keepers stop one by one, so nearly every migration would be refused once. |
| Compare the log's time, with a margin | Gates can run within any margin. |
| Compare a digest of what is carried | It would refuse a keeper that is only behind. |
| Refuse if the index is higher and the digest differs | Chosen. |

The digest names each limit's open window too, since format 5 knows nothing of what was spent, and a later window would otherwise open whole. So keepers that stop on either side of a window's edge are refused once, though nothing was spent.

**Costs.** The version is no longer a number, and each keeper reads its whole state once before it sets that aside. An operator who empties the other keepers by hand is not protected.

`TestAKeeperDoesNotFollowOneThatMissedWhatWasSpent` failed before. It makes the stale keeper by leaving the shares out of a real disk.
