# L6: a keeper with an old disk ignored a cluster whose other keepers were all new

Fixed. Until its incarnation has begun, a keeper also speaks to the keepers in its config (`Replica.Peers`).

**Found by** the outside readers of bea300c.

**How it showed.** It waited for keepers that had been removed, and advised `vouch`. **Cause.** It heard and dialled only the members on its disk.

**Fix.** It fetches from a keeper in its config if that is of its history and either hears a leader or has a better log. Nor does it recover while such a keeper has committed more. Such a keeper has no part in its votes, since it may have been removed and not added.

**Test.** `TestAnOldDiskCatchesUpThoughAllTheOtherKeepersAreNew`. **Cost.** A keeper that starts dials any removed keepers that its config still lists, until it has caught up.

A second reader found that a recovery did not wait for such a keeper whose links came up last. [L3](l3-demoted-voter.md) has the fix.
