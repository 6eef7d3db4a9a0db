# A thief's bank can make units for other regions

**Open, and bounded.** Whoever has a gate's key can make itself its region's bank. It can then give other banks units that it never had, or deposit units that others have spent, for them to draw again.
With holders and brokers, only the thief's own region could overspend a window of an hour or more. Now each other region can allow up to the whole of it.

**Found by** going through [what a stolen key can send to banks](../decisions/stolen-banks.md). `TestAGateCannotMakeTheLogGiveOtherRegionsMoreThanALimit` is expected to fail.

**Cause.** Gifts go from bank to bank, and not through the log. So nobody but a bank itself knows how much it has, and neither the log nor another bank can check a deposit or a gift against that.

**What bounds it.** A bank takes no gift or draw that would bring all that it has had of a window above the limit (`internal/bank/ceiling.go`).
Before that, an honest region paid for 8,944 calls of a month of 2,000 on forged gifts, and 6,081 on forged deposits. It now pays for 2,000.

**What it does not bound.** This was read in the code, and not played.

- A balance's ceiling is all that it has ever been granted, so each other region can pay that much over the balance's life. `limit reopen --from-zero` leaves a balance alone, so only a new grant repairs one that a thief has reported as spent.
- A global subject has no such ceiling. A gift fills its stake up to the whole limit (`takeStakeGift`), and the next gift fills it again. A gift also opens a row whatever `subject_memory_mib` says, so that an honest one is never lost. A thief can thus fill the memory of every region's bank, if any limit is global.

| Fix | Why it was not built |
|---|---|
| Move the units of long windows only through the log, and bound a deposit by what the line was dealt and has drawn. | It would work. But a small month's units would then take two commits to follow its calls, where a gift takes one round trip. |
| Bound a deposit by what other lines have reported as given. | Reports lag, and small ones are never sent, so an honest deposit could be refused for good. It does nothing about gifts. |
| Take from each region no more than its base. | An honest bank passes on what it has drawn or been given. A thief could give its base once to every other region. |

A thief can let any tenant exceed any limit at its own gate in any case, so this widens where the calls may be made, and not how many.
