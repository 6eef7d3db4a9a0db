# CO1: leaving a plan that has a home crashed every gate

**Fixed, in every format.** `tenant put --plan` moved a tenant from a plan with a home to one without. All ten gates panicked with `negative shift amount`.

**Found by** an outside test of random edits.

**The cause.** `putAccount` edits the account and then sets its home, so one update has two rows of it. The holder saw a home in the first row, read the account as the second had left it, and shifted by region -1.

**The fix.** `furnishHome` goes by the account as it stands, and returns if that has no home. `claimHome` dropped the same result, and now tests it. We read the other loops over an update's rows. `Table.Apply` and `Record.Apply` take rows in order. The rest use a row's id, or compare a row with the old terms only to forget something or look at it again.

**The test.** `TestAGateFollowsAnEditThatChangesALimitAndClearsItsHome` panicked first. It feeds a real store's updates to a real holder. On real processes, 0 of 10 gates died in either case.

**The cost.** None.

**Not chosen.** One row for each account would end the class at its source. But it changes the feed, so it would not help before `upgrade finish`.
