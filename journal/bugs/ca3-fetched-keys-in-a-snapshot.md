# CA3: fetched keys made a snapshot that no gate would take

**Fixed, in every format,** once the keeper is upgraded. With 760 issuers of 32 large keys, a gate with an empty folder called each snapshot damaged, and never started.

**Found by** an outside test of callers.

**The cause.** `packPart` sized a part by the rows that it read. An issuer's fetched keys are in another table, so one part passed the 16 MiB that a gate unpacks.

**The fix.** A part is sized by the changes that are put in it.

**The test.** `TestAGateLoadsASnapshotHoweverManyKeysWereFetched` failed first. On real processes a new gate was ready in 2.0 s.

**The cost.** A keeper sizes each change once more. That was not measured.
