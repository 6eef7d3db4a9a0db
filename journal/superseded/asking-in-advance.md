# A region gathers at most 57% of a window in advance

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**It stands,** for windows of over 10 s and under an hour (`Market.mostHeld`).

**The problem.** A region that is refusing a tenant expects the retries in the next window, and asked for those units before it began. One that was killed 0.7 s into a window left the tenant 30 of 100.

| Calls a second, against 100 a minute | Held as the window begins | With the cap |
|---|---|---|
| 5 | 82 | at most 60 |
| 15 | 94 | at most 60 |
| 35 to 95 | 100 | at most 60 |

The cap is the usual region's part, so the promise for a region's death holds again as a window begins. Once calls arrive the region asks for the rest, so a burst of over 57% needs one retry, as it does at any other time.
`TestARegionThatRefusesATenantGathersAtMostItsUsualPartOfTheNextWindow` measured the table.

In the table of steady traffic, only the cells of 20 a minute moved, by at most 0.08 points, together with the last fixes of [Q19](../bugs/q19-taken-for-dry.md).
