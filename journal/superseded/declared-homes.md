# Declared homes

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands.** An account is born with its tenant's home. On a window of an hour or more the home has 85% outright, up to 100,000 calls, and the rest is divided as any limit is.

## The problem

A learnt home cannot serve the first burst, and on a daily limit the first burst may be the only one. In `merchants` at c367350c, one burst of 60 to 80% of a limit of 100 to 4,000 got 20% on an hour and 16% on a day.

## How much of a long window

| Option | A burst of 80% | Lost with the home, of 1,000 a day; of 5M a month | |
|---|---|---|---|
| Make the home the usual region (57% of what is dealt) | Refused in part. A limit of 20,000 has about 600 at home. | 57%; 3% | Misses the point. |
| 92%, with no reserve, as the prototype had | Passes | 92%; 92% | A plan is usually a bucket and a monthly limit. An operator declares the home for the bucket, and one power cut would then take nearly all of the month. |
| A switch on each limit | Passes where it is on | The operator's choice | The contract has one field, on the tenant. |
| **85%, up to 100,000 calls** | Passes, for limits of up to about 125,000 | 88%; 3% | Chosen. |

These follow from the formulas, and only the last was built. The bound of 100,000 is a guess at more than any client sends in the 600 ms that a draw from the reserve takes. A limit of about 100,000 a month is the worst case, and the warning says so by its figures.

The home's part is cut out by Jefferson's method, as between two parties. So neither it nor the rest falls when the limit rises, which the bound needs. Rounding 85% down to whole calls would not do: the rest would fall by up to a call each time that the home gained one.

## A home that is declared later

The open window's openings cannot change, since brokers have derived them. The log could have moved the reserve to the home by itself, but a broker states its doubts and its limit with each request, and the accounting of a later crash depends on those. So the home's broker asks, as it would for calls, and no new rule bears on the bound.

## A plan's home

An edit of a plan writes no row for each tenant, but a home is in each account's row, since a tenant's own home and its own limits both cut across the plan. So accounts follow in steps of about 400 rows, four times a second. That needs no staging, and no estimate of an edit's cost, because a home only says where units wait. A cluster in which nobody has declared a home reads nothing for it.

A limit that an edit puts before the home is still born at home, because the store looks through the edit first. Declaring it afterwards would have left that limit's first window dealt evenly.

## The attack

`TestNoHistoryWithDeclaredHomesOverspendsOrStrands` adds declarations to the broker's adversary, also of regions that have no gate. 1,000 histories overspent nothing. At first many failed as "stranded", since the judge allowed a dead region to cost 58% at most. It now allows the stated price, and only for a region that was declared.
