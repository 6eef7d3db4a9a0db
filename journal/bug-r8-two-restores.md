# R8: two restores of one backup used the same versions

**Fixed.** The version from which a restore goes on always depends on the time, to the millisecond.

**How it showed.** A backup whose time or index was ahead of the restoring machine's clock was restored twice. Both went on from the same version, so a token from the first was honoured by the second.

**The cause.** In that case `Refound` added a constant to the backup's index.

**The fix.** It keeps that margin, which a clock that is behind needs, and adds up to as much again according to the time.

**Test.** `TestTwoRestoresOfOneBackupShareNoVersion`.

**What stays.** With such a clock, the part that goes by the time wraps every 68 minutes, so a second restore may begin below the first. It then uses other versions, unless it falls on the same moment of that cycle.
A token from the first gets `version_ahead` and not `version_lost`, and running gates say that they must be restarted. A restore has nothing but the backup and the clock to go by.

That is **open**, and `TestASecondRestoreBeginsAboveTheFirstWhateverTheClock` is expected to fail. A second reader found that it also happens when the clock passes the backup's time between the two restores, since the margin then falls away.
A margin that never wraps would put versions days ahead of the time, and the next restore of an older backup would then fall below those.
