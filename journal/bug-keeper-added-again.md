# A keeper that was removed, and added at a new address, was not dialled there

**Fixed, from format 8.** A config's address overrides the log's unless the keeper is marked as moved, and `member add` marked only a keeper that was still a member.
It now also marks a new one, if the config of the keeper that is asked lists another address for it. The others then try both.

**Test.** `TestAKeeperThatIsRemovedCanBeAddedAgainAtANewAddress`.

**The cost.** Where the log's address is of no use to a keeper, it tries that for 4 s before its own. The lab now adds a keeper at its listed address, so that nobody dials past the emulated network.
