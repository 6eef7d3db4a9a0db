# Windows of under an hour: the truth, an absent region, and an edited cost

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** These windows stay with the gates, since a lost unit is back within the hour. Three wrong answers were fixed where they arose.
A holder asks before it says `limit_reached`. An absent region's part waits in the reserve. An edited cost changes the pieces in which later windows are dealt.
A gate that stops passes on its place in the deal, so that an edit still reaches its part. This stands.

## Asking before `limit_reached`

A holder took each neighbour to have its opening, which is zero for a gate that has restarted, and never asked one that it thought was empty. It passed that guess on to
other regions. After a rolling restart a client at one gate got 65 of 100 on average, and 29 at worst ([the baseline](../measurements/spendable.md)).

Now a holder whose region seems dry recalls a call's worth from each neighbour that it has not heard within a second, and holds its replies to other regions until they answer.
A reply says whether every gate was asked. A window is called spent when every region has said that twice, and no region that has had gates in this window is silent.
A holder asks only while somebody wants units. Otherwise each answer would bring a review, and each review another question.

We could instead have had a gate report all that it is handed. That is a message for every account at each deploy, and it mends only one way of being wrong.

Two smaller faults turned up. A gate that took over from another counted what that one had spent twice, and said that nothing remained after 51 calls of 100.
And a gate that was dealt none of a raise went on saying `limit_reached` until the holder next spoke.

On windows of about 50 minutes, every tenant whose limit was not edited now spends every unit after a rolling restart, a region's stop, Ctrl-C and a cut
(`tollgate-lab spendable --window 50m`). Of 300 random histories of clean restarts, 48 stranded units before, and none does now. The table of precision moved by at most 0.13 of a point, all in the rows for 20 a minute.

## An absent region

A region that was cut off for 10 s around the start of a minute was dealt nothing, and refused the first call of all 120 idle tenants that we tried.

| Option | |
|---|---|
| Deal it a share anyway | If it stays dead, a fifth of every window is stranded. |
| Have it ask for units for every account when it returns | That is 120,000 requests, nearly all for tenants that will not call. |
| **Keep an even part in the reserve, and let its first gate derive what is left of that** | One roster's row changes. Until then the others can draw the part, in about 300 ms. |

The third is the newcomers' seats again, with a larger seat. Parts are taken from one end of the reserve and draws from the other, and a draw never enters a part that has been taken.
So deriving a part again later gives the same answer, and no account needs a record of it. Nothing is kept for a region that has been away for an hour.
All 120 first calls are now allowed, after a cut and after a death. The other regions can burst to a fifth while one is away, where they had a quarter.

| Without the rule that | Histories of 500 that overspend |
|---|---|
| an absent region's part is dealt to nobody else | 22 |
| a draw leaves the parts of regions that have returned | 10 |
| only the first gate to return has that part | 8 |
| while a roster is unsealed, the reserve is the least that it may be | 0; a story catches it |

## An edited cost

Windows were dealt for ever in pieces of a limit's first cost, because gates that disagreed about the pieces could deal more than the limit. With 100 a second and
the cost raised from 1 to 25, no region had a whole call. The size of the pieces is now part of a standing, so it changes as weights do, from a sealed time.
In the test that was 66 calls of 95, and is now no fewer than the 91 that a limit gets which always had that cost.

We had thought that the open window would mend itself by transfers. With 12 gates a region it never gave out its last call: the holder sent only
whole calls, so a gate that had 2 units and needed 25 was sent nothing. It now sends what makes up a whole call.

A plan's edit reaches its accounts without a row for each, so it announces no standing. Their pieces change with their next weights.

## An edit after a restart

An edit changed only the openings of gates that were still running. After a rolling restart, 100 raised to 1,000 allowed 100 until the window ended, and 1,000 raised to 10,000 allowed 9,950.

| Option | Against it |
|---|---|
| Put a departed gate's part of a raise in the reserve | A gate that has left the roster may be alive, and still derives its own part. The log would also have to keep each account's limit at each departure. |
| A successor keeps a chain of predecessors for each account | We once judged that too much for a window that ends within the hour. |
| **A successor keeps a set of places** | Chosen. Every predecessor that matters is in the one roster that dealt the window, so the chain is a bit for each. |

A hand-over now carries those bits, and what had been issued for them (`grant/successor.go`). The log does not change, and a gate that ignores the two fields only misses the edit. The bits take four bytes
that an account already had, which is why only 28 gates of a region have one. Both raises now allow every unit, and so does 20,000 raised to 29,000 (`tollgate-lab spendable --window 30m rolling`).

The trap is a gate that stops in debt. If it spent 20 of its 50 and the limit is then cut to a tenth, it has been issued 5. A successor that counted only those would be issued 45 more when the limit went back up.
So the debt counts as issued. The adversary has a move for deploys, with edits between their steps (`TestCountOverspentHistoriesOfDeploys`):

| Rule taken out | Histories that overspend |
|---|---|
| None | 0 of 20,000 |
| A successor counts what was issued before | 68 of 200 |
| A debt goes with the places | 35 of 200 |
| A gate that has resigned derives nothing more | 6 of 200 |

## What is still wrong

- An edit misses the part of a gate that was killed, and [a few smaller parts](../../docs/limits.md#editing).
- A lowering cannot take back units that have already moved. We saw 100 lowered to 10 allow 13 more, and 20,000 lowered to 2,000 end two calls short.
- With eight gates a region, on an overloaded machine, one tenant of 45 lost one unit in a rolling restart. That was probably the holder sending units to a gate that had handed over, which is [fixed](../bugs/early.md). A region's last gate still loses a transfer that is on its way to it as it stops.
- By our reading, if a stopped region's deposit goes to another region after its minute of waiting, a third may count what was spent twice, and say `limit_reached` early.
