# Windows of under an hour: the truth, an absent region, and an edited cost

**Decision.** These windows stay with the gates, since a lost unit is back within the hour. Three wrong answers were fixed where they arose.
A holder asks before it says `limit_reached`. An absent region's part waits in the reserve. An edited cost changes the pieces in which later windows are dealt.
This stands. An edit still does not reach the part of a gate that has stopped.

## Asking before `limit_reached`

A holder took each neighbour to have its opening, which is zero for a gate that has restarted, and never asked one that it thought was empty. It passed that guess on to
other regions. After a rolling restart a client at one gate got 65 of 100 on average, and 29 at worst ([the baseline](spendable.md)).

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

## What is still wrong

- An edit changes only the openings of gates that are still running. After a rolling restart, 100 raised to 1,000 allows 100 until the window ends, and a lowering is not enforced in it.
  The cure is for a successor to inherit the right to derive an opening, with a chain of predecessors for each account. We judged that too much for a window that ends within the hour.
- A lowering cannot take back units that have already moved. We saw 100 lowered to 10 allow 13 more, and 20,000 lowered to 2,000 end two calls short.
- With eight gates a region, on an overloaded machine, one tenant of 45 lost one unit in a rolling restart. That was probably the holder sending units to a gate that had handed over, which is [fixed](bugs.md). A region's last gate still loses a transfer that is on its way to it as it stops.
- By our reading, if a stopped region's deposit goes to another region after its minute of waiting, a third may count what was spent twice, and say `limit_reached` early.
