# RC5: a spent tenant is told to retry, though the dead gate was started again

**Fixed,** from format 10.

**Found by** an outside check of a record of clients' calls, on real processes.

**How it shows.** A gate dies with its region's keepers, and is back within about a second. Spent short windows then say `share_empty` in every region, and never `limit_reached`.

**The cause.** `departuresAmong` (`ledger/fate.go`) marks a namesake dead only if it is already silent. The dead keeper's list keeps it in the roster for 2 s more, so it falls silent later and stays so for an hour.

**The fix.** A gate that leaves the roster is dead at once if a later one with its name is listed.

**The test.** `TestAWindowIsCalledSpentThoughADeadGateWasListedBesideItsNamesake`.
