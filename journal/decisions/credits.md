# Meters, prepaid credits and parents

**A meter only chooses which number a limit charges. A balance is one window that never ends, and only grants in the log add to it. A child pays its parent's accounts as it pays its own. All three stand.**

## The problem

An API that sells tokens wants to count several things in one call, to sell units in advance, and to cap a platform together with its customers.
Credits are money, so no repeated request, undo, restore or change of plan may make any. A limit that uses none of this must not become slower.

The options below were weighed by reasoning. None of the losers was built, so they have no figures.

## Meters

A limit's meter lies after its name in the policy's record, and the bank never hears of it. A call that does not name the meter spends the limit's `cost`: charging nothing would let a mistyped name lift the limit.

In usage, a meter is counted as if it were one more tenant. So it shares the path, the files and the promises of the other counts. A column for each meter would have changed every format from the gate to the archive.
An API that made a name up for each call would fill every disk, so a gate keeps 64 names apart for a tenant.

## Credits

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do units come from? | Only from grants. The limit must be 0. | A limit above 0, as an opening balance. Moving a tenant to a smaller plan would then destroy credits that it had paid for, and moving back would make them. |
| How do regions get them? | Each unit leaves the reserve in a move of the log. A grant draws for each region what a month of that size would be dealt. | Dealing by formula, as for windows. The book forgets a deal after 32 days, and a balance lasts longer. With no draws at all, each region's first call is refused. |
| For how long does an id count? | For good, in a row of its own | An edit's receipt, which expires |
| What does `undo` of a grant do? | It cancels the grant, and its id stays used. The balance may become negative. | Deleting the grant, after which a payment provider's retry would grant it again |
| What does a restore do? | It withholds all that is not known to be spent, until an operator reopens the balance. New grants can be spent at once. | Closing it as a window is closed, which for a balance would be for ever. Leaving it open, which gives back all that was spent after the backup. |

An empty balance has no time at which it refills, so its `Retry-After` is 60 s.

## Parents

A child's record holds only its parent's number, which is followed in the same reading of the policy. Copying the parent's limits into each child would save that step, but one edit of a parent with 10,000 children would rewrite 10,000 records.
The bank already pays several accounts all or none, so it needed no change. A child may have a limit of the same name, so it is told of its parent's as `parent:NAME`.

## What it costs a limit that uses none of it

`BenchmarkPlans/bucket+month/warm` ran six times on each side of c6fc8e23, by turns, on three cores of a busy machine. The median was 1,313 ns a call before (1,124 to 1,371) and 1,305 ns after (1,279 to 1,368).
So no cost shows, but one of a few percent would be lost in that noise.

## How it is checked

- **The bank's simulation** grants, cancels and restores balances amid its other faults. It catches a restore that withholds nothing, and a cancellation that takes nothing back.
- **The verifier** judges `lab/scenarios/faults/credits.yaml`. In one run of 315,460 calls, with a stop, a cut, a pause and two kills, every promise held. It catches six planted bugs: meters that are not billed or are mixed up, a repeated grant that counts, a cancelled one that stays, a grant that is one unit short, and a parent that is skipped.
- **The random histories** draw all the new fields, and work out each balance by themselves.

## Wrong guesses and what is left

- A third rule was planted in the simulation, that a grant's first draws come out of the reserve. Breaking it overspent nothing, since a negative reserve freezes the account. It only matters for admission.
- A grant was first dealt evenly even when one region was in debt, after a call that cost more than was left. The other regions could then spend what that region owed. A grant now pays such debts first.
- The histories first demanded that a balance's total in `RateLimit-Policy` be that of the call's version. In 4 of 105,929 allows it was not: each had waited for its bank while a grant was cancelled, and showed the later total. They had been paid for, so the check now takes either.
- One of 3,300 simulated seeds, 1764 at 9e7ff489, left 278 units of a balance out of reach after clean hand-overs with a slow log. It made none.
