# A keeper that was removed, and added at a new address, was not dialled there

**Fixed, from format 8, and [one case](#y3-only-one-config-counts) from format 10.** A config's address overrides the log's unless the keeper is marked as moved, and `member add` marked only a keeper that was still a member.
It now also marks a new one, if the config of the keeper that is asked lists another address for it. The others then try both.

**Found by** someone who was not recorded, and by a second reader of the fix (Y3).

**Test.** `TestAKeeperThatIsRemovedCanBeAddedAgainAtANewAddress`.

**The cost.** Where the log's address is of no use to a keeper, it tries that for 4 s before its own. The lab now adds a keeper at its listed address, so that nobody dials past the emulated network.

## Y3: only one config counts

**Fixed, from format 10.** A second reader found that only the config of the keeper that was asked counted. If that already had the new address, a keeper whose config had the old one dialled that until its config was mended.
`TestAKeeperThatIsAddedAgainIsDialledThoughOnlyTheAskedKeepersConfigIsNew` showed it.

A keeper cannot tell an old address in its config from one that is meant to differ from the log's, as behind a tunnel or a translation of addresses.
To mark every new member as moved would have all such keepers dial past their tunnels first. So the log remembers the addresses of the last 32 keepers that were removed in format 10, and marks one that comes back at another.

**An attempt that we did not keep.** Each keeper tried the log's address whenever its own had failed for 4 s. That passed the test above, the rest of its package, and `TestQuota`.
But by reading, it changes every outage wherever the two addresses are meant to differ. A keeper would spend half of it on the wrong address, and link up to 4 s late after it. Or it would get through there, and stay outside its tunnel, which in the lab is a way round a cut.
