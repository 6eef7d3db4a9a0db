# A gate is dead only on proof

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**It stands.** The log takes a missing gate for dead only when a keeper has seen its lifeline end, or a gate of its name starts. Until then a tenant that has spent the rest gets `share_empty`.

**The problem.** `limit_reached` sends a client away until the window ends, so no unit may come back after it. A refused dial was taken for death, but a firewall refuses for a live gate,
and a gate that has stopped may have units on its disk ([Q17](../bugs/q17-back-from-the-dead.md)). On long windows the log also gave a silent gate up after ten minutes, so a pause cost units ([W18](../bugs/w18-paused-gate.md)).

| Option | What it breaks |
|---|---|
| A refused dial is death. | A limit of 100 said `limit_reached` at 50, and then allowed 50 more. A stolen key could call a neighbour dead. |
| Log each window before it is called spent, and have a gate that returns drop its units of those. | Not built. Each spent window would cost an entry, and a cut would cost those tenants units. |
| **Only proof counts.** | After a death that nobody sees, a spent tenant is not told so within 20 s. It retries every second until the window ends, which can be a month. |

We took the right answer over the prompt one. `share_empty` is true in every case, and an operator can end the wait: start a gate under that name, or reopen the limit.

**How.** Bills already had lifelines. A gate's incarnation is now the start that its lifeline names, so no message changed, and `ledger.Lifelines` is the one detector for keepers and simulations.
A gate that must leave units on its disk resets its lifelines first, in case it is killed before its stop is over. The death of a region's only gate is now seen, which no neighbour could do.
Keepers of this release ignore a gate's word of deaths, so during an upgrade the kill of an older gate counts as unseen.

**Absentees,** in format 9, stay until the last window of their holdings ends. A reopening drops the holdings that it replaces. A share has room for one holding for each absent name, and at least 32,
since a stolen key has only one name. A region lists 256 absentees, and makes room by dropping those that have been away for over ten minutes.

**What is left.** If a gate is silent when its broker dies, nobody has its marks. The next broker still gives it up after ten minutes, and the region's share is forfeited. Those units never come back, so no answer is taken back.

**A side effect.** The daily deploys of `TestAMonthOfDeploys` fell differently, and a crash loop's rosters then took 70 KB of the 64 that the test allows. Format 9 looks for rosters to drop twice as often.
